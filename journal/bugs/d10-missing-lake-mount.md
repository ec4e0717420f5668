# A node without the lake's mount wrote files to its own disk

**Found by** a tester (a model). One of three nodes lacked the mount of a `file://` lake. A confirmed `INSERT` had 2 to 5 files below its empty mount point,
and so did a whole new table. A copy of a commit at that node also reported a false `40001`.

**Cause.** A local write creates all missing directories, and only a failed read withdrew a node.

**Fix.** Before a node writes files, commits, chooses a location or believes that a table is absent, it finds the outermost absent or empty directory on that path.
If most peers have files there, it withdraws, and the task or statement moves. A commit also checks that each local file exists.
The checks avoid the directories that the write's own tasks create, since an NFS client caches their absence (not run on NFS).

**Open.** In a lake without any file, no node looks different from its peers. Asking them after the first write would show a difference, but with two nodes not
whose fault it is, and their cached absence would look the same on NFS. The test's case `empty` is expected to fail.

**Test.** `writes/test_misconfigured_nodes.py`.

**Cost.** Only on `file://`: a few directory reads, a `stat` for each file, and a round of probes while a schema has no directory.
