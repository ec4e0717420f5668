# A node without the lake's mount wrote files to its own disk

**Found by** a tester (a model). One of three nodes lacked the mount of a `file://` lake. A confirmed `INSERT` had 2 to 5 files below its empty mount point,
and so did a whole new table. A copy of a commit at that node also reported a false `40001`.

**Cause.** A local write creates all missing directories, and only a failed read withdrew a node.

**Fix.** Before a node writes files, commits, chooses a location or believes that a table is absent, it finds the outermost absent or empty directory on that path.
If most peers have files there, it withdraws, and the task or statement moves. A commit also checks that each local file exists.
The checks avoid the directories that the write's own tasks create, since an NFS client caches their absence (not run on NFS).

**An empty lake.** There no node looks different from its peers. So before a creation in it, a node writes a probe file with a new name, which no NFS client has cached as absent, and asks some peers to read it.
If none finds it, the task fails and moves. Of three nodes, one with the mount then writes the table. Of two, neither can know whose mount is missing, so the statement fails with that cause.
A first version probed for each new schema, and failed on a healthy node whose only peer lacked the mount.

**Test.** `writes/test_misconfigured_nodes.py`.

**Cost.** Only on `file://`: a few directory reads, a `stat` for each file, and a round of probes while a schema has no directory.
