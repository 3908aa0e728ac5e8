// Package cold keeps sealed segments on slower disks. It knows files by their numbers, and nothing of heights.
//
// The operator names a path on each such disk. There the store makes a folder with a random ID, and the fast disk records what that holds:
//
//	PATH/ID/NAME            a segment or a shelf, with the name and the bytes that it had in blobs/
//	PATH/ID/unclaimed/NAME  files that this store cannot account for; only the operator removes them
//	blobs/cold/ID/path      PATH, where the folder was last seen
//	blobs/cold/ID/NAME      an empty marker for each file
//	blobs/cold/ID/lost      the operator's word that the folder is gone; or "replaced", if PATH has a new disk
//
// So a start touches no cold disk, and a path without its ID is a disk that is not mounted. Nothing is written there.
//
// A file has one home. A move copies it, syncs the copy, reads that back, marks it, and only then removes the source.
// If a crash leaves both, the one in blobs/ counts.
//
// Every call to a cold disk is made with none of the store's locks held, and is given up after a while. Whatever goes wrong there is
// [folder.ErrOffline], and says nothing of the bytes. A file is missing only if its folder was listed without it, or was declared lost.
package cold
