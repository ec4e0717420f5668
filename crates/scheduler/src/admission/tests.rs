use super::*;
use crate::testing::{create_peer, get_start_time};
use crate::{Event, Scheduler};

/// A group of idle nodes, whose messages arrive only when the test delivers them.
struct Group {
    schedulers: BTreeMap<NodeId, Scheduler>,
    now: Instant,
}

impl Group {
    fn new(node_count: u64) -> Self {
        let (now, members) = (get_start_time(), Vec::from_iter((0..node_count).map(create_peer)));
        let schedulers = members.iter().map(|&peer| {
            let mut scheduler = Scheduler::new(peer, String::new(), Default::default(), now);
            scheduler.handle_event(now, Event::MembersChanged(members.clone()));
            (peer.id, scheduler)
        });
        Self { schedulers: schedulers.collect(), now }
    }

    /// Gives every node `query_count` dashboard queries at once.
    fn offer_burst(&mut self, query_count: usize) {
        let request = AdmissionRequest { class: WorkloadClass::Dashboard, user: "maria".into() };
        for scheduler in self.schedulers.values_mut() {
            (0..query_count).for_each(|_| drop(scheduler.reserve_slot(self.now, &request)));
        }
    }

    /// Performs all actions, and returns the confirmed reservations.
    fn perform_actions(&mut self, are_messages_lost: bool) -> Vec<ReservationId> {
        let mut confirmed = Vec::new();
        while let Some((from, action)) =
            self.schedulers.iter_mut().find_map(|(&id, node)| Some((id, node.poll_action()?)))
        {
            match action {
                Action::Send { to, message } if !are_messages_lost => {
                    self.apply_event(to, Event::MessageReceived { from, message });
                }
                Action::ResolveReservation(id, Ok(())) => confirmed.push(id),
                Action::ResolveReservation(id, Err(error)) => {
                    assert_eq!(error.kind, ErrorKind::Busy);
                    self.apply_event(from, Event::PlanningEnded(id));
                }
                _ => {}
            }
        }
        confirmed
    }

    fn apply_event(&mut self, node_id: NodeId, event: Event) {
        self.schedulers.get_mut(&node_id).unwrap().handle_event(self.now, event);
    }

    fn admit_burst(&mut self, query_count: usize) -> Vec<ReservationId> {
        self.offer_burst(query_count);
        self.perform_actions(false)
    }
}

#[test]
fn nodes_do_not_admit_into_the_same_free_capacity() {
    assert_eq!(Group::new(40).admit_burst(8).len(), 320);
    let admitted_count = Group::new(40).admit_burst(80).len();
    assert!((320..400).contains(&admitted_count), "{admitted_count}");
}

#[test]
fn released_slots_are_granted_again() {
    let mut group = Group::new(40);
    for id in group.admit_burst(80) {
        group.apply_event(id.node_id, Event::PlanningEnded(id));
    }
    group.perform_actions(false);
    group.now += REFUSAL_LIFETIME;
    assert_eq!(group.admit_burst(8).len(), 320);
}

#[test]
fn slots_expire_if_their_release_is_lost() {
    let mut group = Group::new(40);
    for id in group.admit_burst(80) {
        group.apply_event(id.node_id, Event::PlanningEnded(id));
    }
    group.perform_actions(true);
    group.now += RESERVATION_LIFETIME;
    assert_eq!(group.admit_burst(8).len(), 320);
}

#[test]
fn silent_grantor_refuses_nothing() {
    let mut group = Group::new(4);
    group.offer_burst(1);
    assert_eq!(group.perform_actions(true).len(), 1);
    group.now += REPLY_TIMEOUT_PER_QUERY;
    (0..4).for_each(|index| group.apply_event(NodeId(index), Event::Timeout));
    assert_eq!(group.perform_actions(true).len(), 3);
}
