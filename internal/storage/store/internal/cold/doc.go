// Package cold keeps sealed segments on slower disks. It knows files by their numbers, and nothing of heights.
//
// The operator names a path on each such disk. There the store makes a folder with a random ID, and the fast disk records what that holds:
//
//	PATH/ID/NAME            a segment or a shelf, with the name and the bytes that it had in blobs/
//	PATH/ID/NAME.grown-N    that file was made or lengthened in place, under the stamp with that serial number
//	PATH/ID/stamp           a serial number, which store uses the folder, and for how long it and any earlier one keep blobs
//	PATH/ID/unclaimed/NAME  files that this store cannot account for; only the operator removes them
//	blobs/cold/ID/path      PATH, where the folder was last seen
//	blobs/cold/ID/serial-N  the serial number of the last stamp that this store knows of
//	blobs/cold/ID/NAME      an empty marker for each file
//	blobs/cold/ID/lost      the operator's word that the folder is gone; or "replaced", if PATH has a new disk
//	blobs/cold/ID/vacant    there is no such folder: the one that PATH had has moved
//	blobs/cold/spare        room for markers on a full disk
//
// So a start touches no cold disk. A path that has a record gets no new folder, since it may be an empty mount point.
//
// Each turn reads the stamp from the device, and changes a folder only if that shows it to be this store's and up to date:
//
//	another owner     refused while that store has the folder on record; otherwise the home has moved
//	a longer window   refused if another store has used the folder with that, since this one would delete its files
//	a lower serial    refused as an old copy
//	a higher serial   the fast disk is from an earlier day, so a file without a marker may have blobs that the store lacks,
//	                  and one that has grown since may have holes
//	at another path   taken only if it has every file, and is missing from its own path or is the same folder
//
// A file has one home. A move copies it, syncs the copy, reads that back, marks it, and only then removes the source.
// Older blocks that the store fetches are written there directly.
// If a crash leaves both, the one in blobs/ counts, and the other is set aside unless it has the same bytes.
// What is set aside, and every folder that no store uses, is only read: see [Folders.Aside].
//
// Every call to a cold disk is made with none of the store's locks held, and is given up after a while. Whatever goes wrong there is
// [folder.ErrOffline], and says nothing of the bytes, unless one file fails while the device answers. A file is missing only if its folder
// was listed without it, or was declared lost.
package cold
