//! Binds an idempotency key to one query at a time.
//!
//! Each query of a key has a random ID of its own, so it shares no object, plan or cache entry with
//! an expired one. A key's bindings are numbered, and the latest counts. A binding only fixes the
//! ID: the nodes that submit it then compete for the accept record.
//!
//! In format 1 the ID is the hash of the key. Such a query is found until it expires, and while a
//! node of format 1 runs, a key's first binding has that ID, so that both formats find one query.

use std::time::Duration;

use futures::future::join_all;
use futures::try_join;
use serde::{Deserialize, Serialize};
use shoal_core::{ErrorKind, QueryId, Result};

use crate::codec::{decode_record, encode_record};
use crate::queries::count_write;
use crate::{Ledger, Lookup, QueryHeader, StoreTime, keys};

/// A binding outlasts its retention by this, so that a key in regular use never repeats a name.
pub(crate) const BINDING_MARGIN: Duration = Duration::from_secs(15 * 60);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Binding {
    query_id: QueryId,
    bound_at: StoreTime,
    retention: Duration,
}

/// What one submission knows of its idempotency key.
pub struct IdempotencyKey {
    hash: QueryId,
    /// With its generation.
    latest_binding: Option<(u64, Binding)>,
    has_format_1_members: bool,
    withdrawn_id: Option<QueryId>,
}

impl IdempotencyKey {
    /// Makes the next [`Ledger::bind_key`] replace the binding to `query_id`.
    pub fn withdraw_query(&mut self, query_id: QueryId) {
        self.withdrawn_id = Some(query_id);
    }
}

impl Ledger {
    /// Returns the state of the key with `hash`, and the query that it is bound to.
    pub async fn look_up_key(&self, hash: QueryId) -> Result<(IdempotencyKey, Lookup)> {
        let ((latest_binding, bound_query), format_1_query, has_format_1_members) = try_join!(
            self.look_up_bindings(hash),
            self.look_up(hash),
            self.has_format_1_members()
        )?;
        let key = IdempotencyKey { hash, latest_binding, has_format_1_members, withdrawn_id: None };
        Ok((key, if matches!(bound_query, Lookup::Unknown) { format_1_query } else { bound_query }))
    }

    /// Returns the key's binding of the highest generation, and the key's query.
    async fn look_up_bindings(&self, hash: QueryId) -> Result<(Option<(u64, Binding)>, Lookup)> {
        let entries = self.store.list(&keys::format_binding_directory(hash)).await?;
        let reads = entries.iter().filter_map(|entry| {
            let generation: u64 = keys::get_file_name(&entry.key).parse().ok()?;
            Some(
                async move { (generation, entry.modified_at, self.read_binding(&entry.key).await) },
            )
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
        loop {
            if let Some((_, binding)) = key.latest_binding
                && key.withdrawn_id != Some(binding.query_id)
            {
                // No query with this ID can have expired yet, so the ID is not used a second time.
                if self.get_store_time() < binding.bound_at + binding.retention / 2 {
                    header.query_id = binding.query_id;
                    header.accepted_at = header.accepted_at.max(binding.bound_at);
                    header.retention = header.retention.max(Some(binding.retention));
                    return Ok(Lookup::Unknown);
                }
                match self.look_up(binding.query_id).await? {
                    Lookup::Unknown => {}
                    query => return Ok(query),
                }
            }
            let generation = key.latest_binding.map_or(0, |(generation, _)| generation + 1);
            let mut uses_hash = generation == 0 && key.has_format_1_members;
            // The manifest of an expired query with that ID may outlast its binding.
            let manifest_key = keys::format_manifest(key.hash);
            if uses_hash && self.store.get_modification_time(&manifest_key).await?.is_some() {
                match self.look_up(key.hash).await? {
                    Lookup::Unknown => uses_hash = false,
                    query => return Ok(query),
                }
            }
            let binding = Binding {
                query_id: if uses_hash { key.hash } else { header.query_id },
                bound_at: self.get_store_time(),
                retention: header.retention.unwrap_or_default(),
            };
            count_write("binding");
            let object_key = keys::format_binding(key.hash, generation);
            let other = self.store.create(&object_key, encode_record(&binding, &[])).await?;
            let Some(other) = other else {
                key.latest_binding = Some((generation, binding));
                header.query_id = binding.query_id;
                return Ok(Lookup::Unknown);
            };
            key.latest_binding = Some((generation, decode_record(&object_key, &other)?.0));
        }
    }

    /// Returns whether another submission has replaced the binding of [`Self::bind_key`], because it
    /// had no query for too long.
    pub async fn has_later_binding(&self, key: &IdempotencyKey) -> Result<bool> {
        let Some((generation, _)) = key.latest_binding else { return Ok(false) };
        let object_key = keys::format_binding(key.hash, generation + 1);
        Ok(self.store.get_modification_time(&object_key).await?.is_some())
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
