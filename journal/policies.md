# Row filters, masks and single sign-on

A customer portal could not be limited to its own shipper, and every password lived in a file on every node.

## Where a policy applies

The binder replaces the table with `SELECT *, <masks> FROM (SELECT * FROM t WHERE <filters> OFFSET 0) t`. Every cache is keyed by the bound plan or lies below
the scan, so none needed a change: an attribute is a literal in that plan, and a slot of its template.

| Option for the query's own conditions | Result |
|---|---|
| Merge them with the filter | `code::int = 3` fails on a hidden row, and its error quotes the value |
| Keep all above `OFFSET 0`, as the first hook did | Safe, but a tenant's date range prunes nothing |
| Move those that cannot fail | Chosen. The list of such operators existed for other rewrites |

The masks are above the barrier. Below it, an infallible condition on a masked column would have carried the mask's own expression, which may fail, to the hidden rows.

Other traps: a policy that reads the session's zone could be shifted by its user; catalogs that ignore case give a table several names; a directory of a table's
files can be a table; and a view inside a policy would be read without its own tables' policies, so a policy on a view is refused.

Plans, profiles and `system.queries` have row counts and sizes throughout. Refusing them to users with a policy is simpler to trust than redacting each field.

## A token's user

All of the engine passes a user as a name, and any node derives the grants from it. Passing an identity beside the name would have changed forwarding, ownership,
the `nextUri` and the query log. So the name holds the subject, the groups and the attributes. The cost is a long `current_user`, and that limits keyed by a
configured name cannot apply: a group with limits is refused in `[oidc]`.

PostgreSQL's server must choose between SCRAM and a cleartext password before the client speaks. Choosing by whether the name is configured would reveal the
names, so tokens use the one name `oidc`.

Signatures are checked with `aws-lc-rs` directly. `jsonwebtoken` 12 turns on features of `aws-lc-rs` and `syn` that rebuild the whole tree; it would replace about 60 lines.
