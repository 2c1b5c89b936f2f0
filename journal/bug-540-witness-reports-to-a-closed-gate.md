# Bug 540: a waiting hub missed its depot's upload

A hub that awaited a witness filled its disk, and its store reopened. A depot connected between that and the restart of the gate, so its session reported to the gate of the closed database.
The new gate waited for ever beside a connected depot. Seed 524001961 showed it at 0d1f08b7, and a log of the gate's events gave the cause.

The gate of a closed database now admits no witness, and the depot retries. With only that change, the seed passes at that commit.
