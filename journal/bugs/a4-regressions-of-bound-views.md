# A view's time zone reached a policy, and stored views changed their meaning

**Found** by a tester (a model), in the fix of [created views](a4-created-views.md), before it was released.

| How it showed | Cause | Fix |
|---|---|---|
| A temporary view that was created in the zone `Etc/GMT+12` showed 12 more hours of rows than the filter `ts < '2024-01-02'` allows | The view's zone for literals stayed set while the policy was bound | `run_isolated` clears it, with the rest of the outer text's state |
| A view of `1ef05d79` over another one failed, or sorted otherwise | The inner view's `jsonb` and `smallint` columns got their query's types, and the outer one was written for the declared ones | Only a view with a binding has its query's types |

**Tests.** `test_time_zone_of_a_view_does_not_reach_a_policy` and `test_view_without_a_binding_is_read`. The second had asserted `jsonb` for such a view.

**Cost.** A view of `1ef05d79` keeps text for JSON until it is created again.
