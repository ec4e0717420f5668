# H5: logins mapped to the wrong user, or missed a group

**Found** by testers (models).

| Bug | Fix |
|---|---|
| Two LDAP users who shared an alias had one name, and so each other's results | The name is the least value that no other entry has |
| A group that listed the user's other name was missed | Groups are searched by all values |
| A search that continued at another server counted as complete, and dropped a row filter | The login is refused with `58030`, and the log names the referral. Following it would send the service's password to a server that the configuration does not name |
| A busy directory was reported as a wrong password | Its result codes give `58030` |
| A user's `impersonate` was added to their group's | It replaces it, as the manual says |
| An impersonator whose `sub` was `Ann` kept their own rights with `role=ann` | A role that names another user selects that user |
| `iss` could be an array | It must be a string |
| `/metrics` confirmed a password in plaintext | Credentials without TLS are dropped |
| The code exchange sent `client_id` beside Basic credentials, which Okta refuses | Only a public client sends it (RFC 6749, 4.1.3). Not run against Okta |
| `shoal sql` printed a value's terminal escapes in errors (H7) | They are escaped |

**Test.** `security/test_login_identities.py`, the last two tests of `test_ldap.py`, and `clients/test_shell.py`. The busy directory has none.

**Cost.** An entry with several names takes up to one more search for each. A base DN with a referral, such as the root of an Active Directory domain, must be changed.
