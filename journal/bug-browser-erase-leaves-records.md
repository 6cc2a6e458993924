# In Chromium, an erased local copy stayed readable on the disk

- **Found by** an independent tester (a model).
- **Symptom.** After `erase()` and an exit of the browser, a text search of the profile found the records.
- **Cause.** Deleted rows stay in the LevelDB files that an origin's databases share.
- **Fix.** `IndexedDbStore` encrypts a copy's records with AES-GCM. The key is a file of the origin private file system, which `erase()` deletes. A copy whose key is missing is empty, and is fetched again.
- **Failed attempts.** Deleting the copy's database left the records in a table, also after the deletion of another database. A storage bucket for each copy did remove them, but the example page's copy then stopped following after a reload, in two of two runs, for an unknown cause.
- **Cost.** One encryption for each chunk of up to 1,000 records. A browser does not sync the key's file, so a power loss soon after the first page can cost the copy. Release 0.7.0 cannot read an encrypted copy.
- **Limit.** Records that 0.7.0 stored, or a browser that cannot write such files, are not encrypted. The Java client and `FileStore` replace a file, and were not affected.
- **Test.** `check-browser-storage.ts` searches the whole profile for the record and for the key. It also reads the copy offline after a reload, and after the loss of its key.
