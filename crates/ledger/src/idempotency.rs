//! Binds an idempotency key to one query at a time.
//!
//! Each query of a key has a random ID of its own, so it shares no object, plan or cache entry with
//! an expired one. A key's bindings are numbered, and the latest counts. A binding only fixes the
//! ID: the nodes that submit it then compete for the accept record. A binding that has no query for
//! half of its retention is replaced, so a write claims the next generation before it commits.
//!
//! A write that is refused before its accept takes the next generation too. The submissions that have
//! already read the key then fail, and a later one uses the key as if it were new.
//!
//! In format 1 the ID is the hash of the key. Such a query is found until it expires.

use std::time::Duration;

use futures::future::join_all;
use futures::try_join;
use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, QueryId, Result};

use crate::codec::{decode_record, encode_record};
use crate::queries::count_write;
use crate::{Ledger, Lookup, MIN_RETENTION, Period, QueryHeader, StoreTime, keys, parse_log_days};

/// A binding outlasts its retention by this, so that a key in regular use never repeats a name.
pub(crate) const BINDING_MARGIN: Duration = Duration::from_secs(15 * 60);

/// Generations restart at 0 once all bindings of a key are deleted, so a delayed deletion can hit
/// a later binding. From this number on they are derived from a time, and never repeat.
const MIN_UNIQUE_GENERATION: u64 = 1 << 32;

/// A refusal replaces a binding that has had no query for this long.
const ACCEPT_WAIT: Duration = Duration::from_secs(60);

/// Only repeated refusals give a key more bindings, and a lookup reads the latest.
const MAX_READ_BINDING_COUNT: usize = 32;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Binding {
    query_id: QueryId,
    bound_at: StoreTime,
    retention: Duration,
    /// Unix time by the wall clock of the writer.
    #[serde(default)]
    bound_at_micros: u64,
    /// Whether it records a refusal, so that no submission may use `query_id`.
    #[serde(default)]
    is_refusal: bool,
}

/// Names one binding of an idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BindingName {
    /// The hash of the user and the key.
    pub hash: QueryId,
    generation: u64,
}

/// What one submission knows of its idempotency key.
pub struct IdempotencyKey {
    hash: QueryId,
    /// With its generation.
    latest_binding: Option<(u64, Binding)>,
}

impl Ledger {
    /// Returns the state of the key with `hash`, and the query that it is bound to.
    pub async fn look_up_key(&self, hash: QueryId) -> Result<(IdempotencyKey, Lookup)> {
        let ((latest_binding, bound_query), format_1_query) =
            try_join!(self.look_up_bindings(hash), self.look_up(hash))?;
        let key = IdempotencyKey { hash, latest_binding };
        Ok((key, if matches!(bound_query, Lookup::Unknown) { format_1_query } else { bound_query }))
    }

    /// Returns the key's binding of the highest generation, and the key's query.
    async fn look_up_bindings(&self, hash: QueryId) -> Result<(Option<(u64, Binding)>, Lookup)> {
        let entries = self.store.list(&keys::format_binding_directory(hash)).await?;
        let mut entries = Vec::from_iter(entries.iter().filter_map(|entry| {
            Some((keys::get_file_name(&entry.key).parse::<u64>().ok()?, entry))
        }));
        entries.sort_unstable_by_key(|it| it.0);
        entries.drain(..entries.len().saturating_sub(MAX_READ_BINDING_COUNT));
        let reads = entries.into_iter().map(|(generation, entry)| async move {
            (generation, entry.modified_at, self.read_binding(&entry.key).await)
        });
        let (mut bindings, mut corrupt_bindings) = (Vec::new(), Vec::new());
        for (generation, modified_at, binding) in join_all(reads).await {
            match binding {
                Err(error) if error.kind == ErrorKind::Corrupt => {
                    corrupt_bindings.push((generation, modified_at, error))
                }
                binding => bindings.extend(binding?.map(|binding| (generation, binding))),
            }
        }
        let Some(&highest) = bindings.iter().max_by_key(|it| it.0) else {
            return corrupt_bindings.pop().map_or(Ok((None, Lookup::Unknown)), |it| Err(it.2));
        };
        let mut query = self.look_up(highest.1.query_id).await?;
        // Generations restart once all bindings are deleted, and a restore may bring those back.
        if matches!(query, Lookup::Unknown)
            && let Some(&(_, newest)) = bindings.iter().max_by_key(|it| it.1.bound_at)
            && newest.bound_at > highest.1.bound_at
        {
            query = self.look_up(newest.query_id).await?;
        }
        // A corrupt binding matters only if it may be the one that names the key's query.
        for (generation, modified_at, error) in corrupt_bindings {
            let may_be_newest =
                matches!(query, Lookup::Unknown) && modified_at > highest.1.bound_at;
            if generation > highest.0 || may_be_newest {
                return Err(error);
            }
        }
        Ok((Some(highest), query))
    }

    /// Binds `key` to the query of `header`, or changes `header` to the ID that another submission
    /// bound first. Returns [`Lookup::Unknown`] if the caller must then accept that query, and
    /// otherwise the query that the key has meanwhile got.
    pub async fn bind_key(
        &self,
        key: &mut IdempotencyKey,
        header: &mut QueryHeader,
    ) -> Result<Lookup> {
        let lookup = self.find_or_create_binding(key, header).await?;
        if let (Some(write), Some((generation, _))) = (&mut header.write, key.latest_binding) {
            write.binding = Some(BindingName { hash: key.hash, generation });
        }
        Ok(lookup)
    }

    async fn find_or_create_binding(
        &self,
        key: &mut IdempotencyKey,
        header: &mut QueryHeader,
    ) -> Result<Lookup> {
        loop {
            if let Some((_, binding)) = key.latest_binding {
                if self.is_binding_open(&binding) {
                    header.query_id = binding.query_id;
                    header.accepted_at = header.accepted_at.max(binding.bound_at);
                    header.retention = Some(binding.retention);
                    header.statement_timeout = header.statement_timeout.min(header.retention);
                    header.query_log_days =
                        parse_log_days(binding.query_id).unwrap_or(header.query_log_days);
                    return Ok(Lookup::Unknown);
                }
                match self.look_up(binding.query_id).await? {
                    Lookup::Unknown => {}
                    query => return Ok(query),
                }
            }
            let generation = key.latest_binding.map_or(0, |(generation, _)| generation + 1);
            let binding = Binding {
                query_id: header.query_id,
                bound_at_micros: header.priority.accepted_at_micros,
                bound_at: self.get_store_time(),
                retention: header.retention.unwrap_or_default(),
                is_refusal: false,
            };
            count_write("binding");
            let object_key = keys::format_binding(key.hash, generation);
            let other = self.store.create(&object_key, encode_record(&binding, &[])).await?;
            let Some(other) = other else {
                key.latest_binding = Some((generation, binding));
                // After a suspend, only the time of a write shows that `accepted_at` is too early.
                let planning_time = self.get_store_time().measure_since(header.accepted_at);
                if let Some(modified_at) = self.store.get_modification_time(&object_key).await? {
                    self.advance_clock(modified_at);
                }
                header.accepted_at = header.accepted_at.max(self.get_store_time() - planning_time);
                return Ok(Lookup::Unknown);
            };
            let other: Binding = decode_record(&object_key, &other)?.0;
            if other.is_refusal {
                let message = "another request with this idempotency_key was refused meanwhile, \
                               so this one has not run: repeat it";
                return Err(Error::new(ErrorKind::WriteConflict, message));
            }
            key.latest_binding = Some((generation, other));
        }
    }

    /// Returns whether no query with the ID of `binding` can have expired yet, so that the ID is not used a
    /// second time. Both clocks must agree, so that a step of one gives the key no second ID.
    fn is_binding_open(&self, binding: &Binding) -> bool {
        let wall_start = Duration::from_micros(binding.bound_at_micros);
        let wall_age = self.store.get_wall_time().saturating_sub(wall_start);
        !binding.is_refusal
            && self.measure_elapsed(binding.bound_at).min(wall_age) < binding.retention / 2
    }

    /// Records under the new `query_id` that a write with the key `hash` was refused before its accept, unless the key
    /// has a query. `refused_id` is that write's own ID, if it has sent no accept record.
    /// Returns `None` if another submission has just bound the key, and may still be accepted.
    pub async fn refuse_key(
        &self,
        hash: QueryId,
        query_id: QueryId,
        refused_id: Option<QueryId>,
    ) -> Result<Option<Lookup>> {
        let (key, lookup) = self.look_up_key(hash).await?;
        if !matches!(lookup, Lookup::Unknown) {
            return Ok(Some(lookup));
        } else if key.latest_binding.is_some_and(|(_, it)| {
            !it.is_refusal
                && Some(it.query_id) != refused_id
                && self.measure_elapsed(it.bound_at) < ACCEPT_WAIT
        }) {
            return Ok(None);
        }
        let refusal = Binding {
            query_id,
            bound_at: self.get_store_time(),
            retention: Period::from_id(query_id).map_or(MIN_RETENTION, Period::get_retention),
            bound_at_micros: self.get_wall_time().0,
            is_refusal: true,
        };
        count_write("binding");
        let object_key = keys::format_binding(hash, key.latest_binding.map_or(0, |it| it.0 + 1));
        let Some(other) = self.store.create(&object_key, encode_record(&refusal, &[])).await?
        else {
            return Ok(Some(Lookup::Unknown));
        };
        let other: Binding = decode_record(&object_key, &other)?.0;
        Ok(match self.look_up(other.query_id).await? {
            Lookup::Unknown if !other.is_refusal => None,
            lookup => Some(lookup),
        })
    }

    /// Returns whether another submission has replaced the binding of [`Self::bind_key`], because it
    /// had no query for too long. `key` then has the replacement.
    pub async fn follow_later_binding(&self, key: &mut IdempotencyKey) -> Result<bool> {
        let Some((generation, own)) = key.latest_binding else { return Ok(false) };
        let later = self.read_binding(&keys::format_binding(key.hash, generation + 1)).await?;
        let later = later.filter(|it| it.query_id != own.query_id);
        Ok(later.inspect(|&it| key.latest_binding = Some((generation + 1, it))).is_some())
    }

    /// Returns whether the write of `header`, which has an accept record, keeps its idempotency key
    /// until it expires. Its binding is copied to the next generation: a submission that wants to
    /// replace the binding has either taken that generation, or reads the copy and then finds the write.
    pub async fn confirm_binding(&self, header: &QueryHeader) -> Result<bool> {
        let Some(BindingName { hash, generation }) =
            header.write.as_ref().and_then(|it| it.binding)
        else {
            return Ok(true);
        };
        let binding = self.read_binding(&keys::format_binding(hash, generation)).await?;
        let Some(binding) = binding.filter(|it| it.query_id == header.query_id) else {
            return Ok(false);
        };
        count_write("binding");
        let next_key = keys::format_binding(hash, generation + 1);
        if let Some(other) = self.store.create(&next_key, encode_record(&binding, &[])).await?
            && decode_record::<Binding>(&next_key, &other)?.0.query_id != binding.query_id
        {
            return Ok(false);
        }
        Ok(generation >= MIN_UNIQUE_GENERATION
            || self.bind_unique_generation(hash, binding).await?)
    }

    /// Copies `binding` to a generation that no earlier deletion names. Returns `false` if another
    /// query has such a generation. Each writes before it lists, so at most one gets `true`.
    async fn bind_unique_generation(&self, hash: QueryId, binding: Binding) -> Result<bool> {
        count_write("binding");
        let own_key = keys::format_binding(hash, MIN_UNIQUE_GENERATION + binding.bound_at.0);
        self.store.create(&own_key, encode_record(&binding, &[])).await?;
        for entry in self.store.list(&keys::format_binding_directory(hash)).await? {
            if keys::get_file_name(&entry.key)
                .parse()
                .is_ok_and(|it: u64| it >= MIN_UNIQUE_GENERATION)
                && let Some(other) = self.read_binding(&entry.key).await?
                && other.query_id != binding.query_id
                && !matches!(self.look_up(other.query_id).await?, Lookup::Unknown)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns whether the binding at `object_key` may be deleted.
    pub(crate) async fn is_binding_obsolete(&self, object_key: &str) -> Result<bool> {
        let Some(binding) = self.read_binding(object_key).await? else { return Ok(false) };
        let lifetime = binding.retention.saturating_add(BINDING_MARGIN);
        Ok(self.measure_elapsed(binding.bound_at) >= lifetime
            && matches!(self.look_up(binding.query_id).await?, Lookup::Unknown))
    }

    async fn read_binding(&self, object_key: &str) -> Result<Option<Binding>> {
        let Some(record) = self.store.get(object_key, 0).await? else { return Ok(None) };
        Ok(Some(decode_record(object_key, &record)?.0))
    }
}
