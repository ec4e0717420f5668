# Changing users without a restart

## Problem

At `5fd0dc3`, passwords were plaintext and each new user or grant took a rolling restart, which ends every
session. With 300 users that is a daily event.

## When to reload

| Option | Result |
|---|---|
| SIGHUP only | Kubernetes updates a mounted Secret without a signal |
| Poll, and load at the first change | A half-written file can be valid TOML that lacks users or grants |
| **Both, and a polled change must stay the same for a second** | Built. It polls the inode, size and change time, which follow a replaced symbolic link |

A reload cannot turn authentication or TLS on or off. An empty file is a valid configuration, and would
otherwise open a node that listens beyond loopback.

## Open sessions

A session copied its grants at login, so replacing the users would have revoked nothing for a connection pool.
Each statement now compares one pointer. The grants are also replaced in the copies of the session that a
transaction keeps, or `ROLLBACK` would restore the revoked ones.

## The hash

PostgreSQL clients log in with SCRAM, which needs the SCRAM verifier, so Argon2 or bcrypt would have needed a
second hash beside it. HTTP sends the password with every request, and checking it takes 4,096 HMACs. So a node
remembers one keyed HMAC of a password that has matched. Every failure does the full derivation, for unknown users too.

A hashed password has the same salt at every node, while an unknown user's was random for each process.
That would have revealed which names exist, so the latter is now derived from the peer secret.
