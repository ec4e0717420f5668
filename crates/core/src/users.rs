//! Whom a query is charged to: its user, and that user's team.

use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::WorkloadClass;

/// No configured or external user's name contains it.
const IMPERSONATION_SEPARATOR: &str = "::";

/// Returns the name under which `impersonator` acts as `user`. It owns those queries.
pub fn join_user_names(impersonator: &str, user: &str) -> String {
    format!("{impersonator}{IMPERSONATION_SEPARATOR}{user}")
}

/// Returns the user who authenticated and the user whose rights apply, which differ only in a
/// result of [`join_user_names`].
pub fn split_user_name(name: &str) -> (&str, &str) {
    name.split_once(IMPERSONATION_SEPARATOR).unwrap_or((name, name))
}

/// A group whose members share one part of the compute time of their class.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Team {
    /// The group's name.
    pub name: String,
    /// The size of that part, relative to those of the other teams.
    pub weight: NonZeroU16,
}

/// The groups of one user.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// In their order of precedence.
    pub groups: Vec<String>,
    /// The first of them that has a weight.
    pub team: Option<Team>,
    /// The first of them that has limits, which apply to a user without an entry of their own.
    pub limits_group: Option<String>,
}

impl Membership {
    /// Returns whether the user is in no group.
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    /// Returns the group that the query log names: the team, or else the first group.
    pub fn get_primary_group(&self) -> Option<&String> {
        self.team.as_ref().map(|team| &team.name).or(self.groups.first())
    }

    /// Returns the key of the member `user`.
    pub fn derive_user_key(&self, user: &str) -> UserKey {
        UserKey {
            id: derive_name_id(split_user_name(user).1),
            team: self.team.as_ref().map(|team| (derive_name_id(&team.name), team.weight)),
            limits_group_id: self.limits_group.as_deref().map(derive_name_id),
        }
    }
}

/// Returns the ID of the user or the group `name`, which is the same at all nodes.
pub fn derive_name_id(name: &str) -> u64 {
    xxh3_64(name.as_bytes())
}

/// What schedulers and executors know of a query's user.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UserKey {
    /// Identifies the user.
    pub id: u64,
    /// The ID and the weight of [`Membership::team`].
    pub team: Option<(u64, NonZeroU16)>,
    /// The ID of [`Membership::limits_group`].
    pub limits_group_id: Option<u64>,
}

/// Those among whom the compute time of a class is divided, in proportion to their weights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ShareKey {
    /// The class whose time it shares.
    pub class: WorkloadClass,
    id: u64,
    /// Its compute time counts divided by this.
    pub weight: u16,
}

impl UserKey {
    /// Returns the user's team. Without one, each analyst has a share of weight 1, and all dashboards
    /// have one together, within which they run in order of arrival.
    pub fn get_share(self, class: WorkloadClass) -> ShareKey {
        let (id, weight) = match (self.team, class) {
            (Some((id, weight)), _) => (!id, weight.get()),
            (None, WorkloadClass::Analyst) => (self.id, 1),
            (None, WorkloadClass::Dashboard) => (0, 1),
        };
        ShareKey { class, id, weight }
    }
}

/// The most unfinished queries, at all nodes together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryCountLimit {
    /// The group whose members' queries count, or `None` if only the user's do.
    pub group: Option<String>,
    /// A further query is refused.
    pub max_count: usize,
}
