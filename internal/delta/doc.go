// Package delta encodes the changes of a document since a sequence number of the sender, without
// knowing the receiver's revision. It performs no I/O and does not parse JSON.
//
// A Stamper compares each stored state with its predecessor, and records for every part, down to
// ranges of body bytes, the local sequence at which it last changed. An Encoder sends the parts
// that are stamped after a base sequence, and refers to the others. Entry.Expand finds those in the
// receiver's state, and verifies a 64-bit check of the result. So a wrong stamp or base makes an
// entry fail, and never changes what is merged. See journal/deltas.md.
package delta
