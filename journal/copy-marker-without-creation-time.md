# Telling a copy from a relabelled directory without statx

**Problem.** Android before 11 kills a caller of `statx`, so the marker's identity was its ctime. `chmod`, `chown` or an SELinux relabel
changed it, the directory counted as a copy, and an offline tablet refused to deny any document until it reached a server.

| Option | Why not, or why |
|---|---|
| Inode number and mtime | ext4 reuses inode numbers at once, and `cp -a` keeps the mtime, so a restore in place could pass |
| Inode generation | Needs an ioctl, which an app's sandbox may refuse |
| Blocks reserved beyond the end of the empty marker, with its mtime | Chosen. Metadata changes keep them, and a copy of an empty file has none |

If the reservation fails, only the time decides, as before. It costs 32 KiB and one more fsync for each replacement of the marker.
It was tested on Linux with an altered record and `cp -a`, not on a device. macOS and the BSDs still use the ctime alone: copying tools
on macOS can preserve the creation time, so that is no substitute, and no such machine was available to test a reservation.
