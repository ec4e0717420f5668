//! The nodes that were members within the last hour, and whether their history survived them.

use std::collections::HashMap;
use std::net::SocketAddr;

use parking_lot::Mutex;
use serde::Serialize;
use shoal_core::NodeId;

use crate::latency::RETENTION_MICROS;
use crate::record::get_unix_micros;
use crate::replicas::Replica;

/// Exceeds the time for which gossip still lists a dead node.
const MAX_DETECTION_MICROS: u64 = 30_000_000;

/// A node that was a member within the last hour.
#[derive(Debug, Serialize)]
pub(crate) struct Departure {
    pub(crate) node_id: NodeId,
    pub(crate) peer_address: SocketAddr,
    pub(crate) zone: Option<String>,
    pub(crate) last_seen_micros: u64,
    pub(crate) has_drained: bool,
    /// Whether its latest queries are missing, because it died together with its successors.
    pub(crate) has_lost_history: bool,
}

/// A member's address and zone, and the Unix time at which this node last listed it.
type Sighting = (SocketAddr, Option<String>, u64);

#[derive(Default)]
pub(crate) struct RecentMembers(Mutex<HashMap<NodeId, Sighting>>);

impl RecentMembers {
    pub(crate) fn record_members(
        &self,
        members: &[(NodeId, SocketAddr)],
        mut zones: HashMap<NodeId, String>,
    ) {
        let (mut recent, now_micros) = (self.0.lock(), get_unix_micros());
        recent.extend(
            members.iter().map(|&(id, address)| (id, (address, zones.remove(&id), now_micros))),
        );
        recent.retain(|_, (_, _, listed_micros)| *listed_micros + RETENTION_MICROS > now_micros);
    }

    /// Returns the recent members and the nodes of `replicas` that are not among `members`.
    pub(crate) fn list_departures(
        &self,
        members: &[(NodeId, SocketAddr)],
        replicas: &[Replica],
    ) -> Vec<Departure> {
        let mut departures = HashMap::new();
        for (&node_id, &(peer_address, ref zone, last_seen_micros)) in self.0.lock().iter() {
            let (has_drained, has_lost_history) = (false, true);
            let departure = Departure {
                node_id,
                peer_address,
                zone: zone.clone(),
                last_seen_micros,
                has_drained,
                has_lost_history,
            };
            departures.insert(node_id, departure);
        }
        for &Replica { node_id, peer_address, ref zone, has_drained, ref history } in replicas {
            let last_seen_micros = history.position.unix_micros;
            let is_outdated = (departures.get(&node_id))
                .is_some_and(|it| it.last_seen_micros > last_seen_micros + MAX_DETECTION_MICROS);
            if has_drained || !is_outdated {
                let has_lost_history = false;
                let departure = Departure {
                    node_id,
                    peer_address,
                    zone: zone.clone(),
                    last_seen_micros,
                    has_drained,
                    has_lost_history,
                };
                departures.insert(node_id, departure);
            }
        }
        members.iter().for_each(|(id, _)| _ = departures.remove(id));
        departures.into_values().collect()
    }
}
