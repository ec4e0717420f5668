//! The exclusive lock of a table in a Hive metastore.
//!
//! The lock of a node that dies stays until `hive.txn.timeout`. Its `agentInfo` names its write, so the node that
//! takes over commits under that lock, and releases it once the write has ended. Until then it holds off other writers while the
//! lost node's request may be pending.

use std::time::{Duration, Instant};

use shoal_core::{ErrorKind, Result};
use thrift::protocol::TType;
use tokio::time::sleep;
use uuid::Uuid;

use super::ThriftCatalog;
use super::client::Exception;
use super::value::Value;
use crate::commit::report_outdated_base;

const LOCK_TYPE_EXCLUSIVE: i32 = 3;
const LOCK_LEVEL_TABLE: i32 = 2;
const LOCK_STATE_ACQUIRED: i32 = 1;
const OPERATION_NO_TRANSACTION: i32 = 6;
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// With doubling intervals, the search for a lock whose reply was lost takes about 100 s.
const LOST_LOCK_SEARCH_COUNT: u32 = 11;
/// The fields of `ShowLocksResponseElement`.
const LISTED_LOCK_ID: i16 = 1;
const LISTED_LOCK_STATE: i16 = 5;
const LISTED_LOCK_AGENT: i16 = 13;

pub(super) struct Lock {
    /// The arguments of `check_lock` and `unlock`.
    arguments: Value,
    /// Whether another attempt of the write took it.
    pub is_inherited: bool,
}

impl Lock {
    fn new(lock_id: &Value) -> Self {
        let arguments = Value::create_struct([(1, Value::create_struct([(1, lock_id.clone())]))]);
        Self { arguments, is_inherited: false }
    }
}

fn format_agent_prefix(write_id: u64) -> String {
    format!("shoal-{write_id}-")
}

impl ThriftCatalog {
    /// With `write_id`, it may return a lock that another node took for that write.
    pub(super) async fn acquire_lock(
        &self,
        namespace: &str,
        name: &str,
        write_id: Option<u64>,
    ) -> Result<Lock> {
        let outcome = self.acquire_new_lock(namespace, name, write_id.unwrap_or_default()).await;
        if outcome.as_ref().is_err_and(|it| it.kind == ErrorKind::WriteConflict)
            && let Some(write_id) = write_id
            && let Ok(locks) =
                self.list_locks(namespace, name, &format_agent_prefix(write_id)).await
            && let Some((lock, _)) = locks.into_iter().find(|it| it.1)
        {
            return Ok(Lock { is_inherited: true, ..lock });
        }
        outcome
    }

    /// Returns whether `lock` still exists.
    pub(super) async fn is_lock_held(&self, lock: &Lock) -> bool {
        matches!(self.read_object("check_lock", lock.arguments.clone(), Some(3)).await, Ok(Some(_)))
    }

    pub(super) async fn release_write_locks(
        &self,
        namespace: &str,
        name: &str,
        write_id: u64,
    ) -> Result<()> {
        for (lock, _) in self.list_locks(namespace, name, &format_agent_prefix(write_id)).await? {
            self.release_lock(lock).await;
        }
        Ok(())
    }

    /// Returns the table's locks whose `agentInfo` starts with `prefix`, and whether each is acquired.
    async fn list_locks(
        &self,
        namespace: &str,
        name: &str,
        prefix: &str,
    ) -> Result<Vec<(Lock, bool)>> {
        let table = Value::create_struct([(1, namespace.into()), (2, name.into())]);
        let response =
            self.read_object("show_locks", Value::create_struct([(1, table)]), None).await?;
        let locks = response.iter().flat_map(|it| it.get_field(1).get_elements());
        let has_prefix = |lock: &&Value| {
            lock.get_field(LISTED_LOCK_AGENT).to_text().is_some_and(|it| it.starts_with(prefix))
        };
        let describe_lock = |lock: &Value| {
            let is_acquired = *lock.get_field(LISTED_LOCK_STATE) == Value::I32(LOCK_STATE_ACQUIRED);
            (Lock::new(lock.get_field(LISTED_LOCK_ID)), is_acquired)
        };
        Ok(locks.filter(has_prefix).map(describe_lock).collect())
    }

    async fn acquire_new_lock(&self, namespace: &str, name: &str, write_id: u64) -> Result<Lock> {
        let agent = format!("{}{}", format_agent_prefix(write_id), Uuid::new_v4());
        let response = self.request_lock(namespace, name, &agent).await.inspect_err(|_| {
            tokio::spawn(
                self.clone().release_lost_lock([namespace, name].map(String::from), agent),
            );
        })?;
        let lock = Lock::new(response.get_field(1));
        match self.wait_for_lock(response, &lock).await {
            Ok(()) => Ok(lock),
            Err(error) => {
                self.release_lock(lock).await;
                Err(error)
            }
        }
    }

    pub(super) async fn release_lock(&self, lock: Lock) {
        if let Err(error) = self.read_object("unlock", lock.arguments, Some(1)).await {
            tracing::warn!(%error, "a table's lock stays until it expires");
        }
    }

    async fn request_lock(&self, namespace: &str, name: &str, agent: &str) -> Result<Value> {
        let component = Value::create_struct([
            (1, Value::I32(LOCK_TYPE_EXCLUSIVE)),
            (2, Value::I32(LOCK_LEVEL_TABLE)),
            (3, namespace.into()),
            (4, name.into()),
            (6, Value::I32(OPERATION_NO_TRANSACTION)),
        ]);
        let request = Value::create_struct([
            (1, Value::create_list(TType::Struct, [component])),
            (3, "shoal".into()),
            (4, "shoal".into()),
            (5, agent.into()),
        ]);
        self.send_change("lock", Value::create_struct([(1, request)]))
            .await?
            .map_err(Exception::into_error)
    }

    async fn wait_for_lock(&self, mut response: Value, lock: &Lock) -> Result<()> {
        let started_at = Instant::now();
        while *response.get_field(2) != Value::I32(LOCK_STATE_ACQUIRED) {
            sleep(LOCK_POLL_INTERVAL).await;
            let current = self.read_object("check_lock", lock.arguments.clone(), Some(3)).await?;
            response = current
                .filter(|_| started_at.elapsed() < LOCK_TIMEOUT)
                .ok_or_else(report_outdated_base)?;
        }
        Ok(())
    }

    /// Releases the lock with the `agentInfo` `agent`, whose request has failed or is delayed.
    async fn release_lost_lock(self, [namespace, name]: [String; 2], agent: String) {
        for search_index in 0..LOST_LOCK_SEARCH_COUNT {
            sleep(LOCK_POLL_INTERVAL * 2_u32.pow(search_index)).await;
            if let Ok(mut locks) = self.list_locks(&namespace, &name, &agent).await
                && let Some((lock, _)) = locks.pop()
            {
                return self.release_lock(lock).await;
            }
        }
    }
}
