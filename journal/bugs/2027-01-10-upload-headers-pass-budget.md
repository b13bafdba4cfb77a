# The headers of uploads took a node to three times its budget

**Found by** an independent check.

**How it showed.** 24 uploads of empty files with long names took a node with 1 GiB to 2.9 GiB.

**Cause.** Only the files and the metadata were counted. Each part could have 10 MiB of headers, which stayed in memory until the request ended.

**Fix.** All bytes of an upload that are no file's content are admitted as they arrive, and may come to 1 MiB. The values in its metadata are admitted before they are decoded, and so is each part of a deployment. The case then took 110 MiB.

**Cost.** An upload with more headers than that gets 413.

**Test.** `TestAllOfAnUploadButItsFilesIsBoundedAndAdmitted`.
