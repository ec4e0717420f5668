//! The exclusive lock of a table in a Hive metastore.

use std::time::{Duration, Instant};

use shoal_core::Result;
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
const LISTED_LOCK_AGENT: i16 = 13;

/// The arguments of `check_lock` and `unlock` for one lock.
pub(super) struct Lock(Value);

impl Lock {
    fn new(lock_id: &Value) -> Self {
        Self(Value::create_struct([(1, Value::create_struct([(1, lock_id.clone())]))]))
    }
}

impl ThriftCatalog {
    pub(super) async fn acquire_lock(&self, namespace: &str, name: &str) -> Result<Lock> {
        let agent = format!("shoal-{}", Uuid::new_v4());
        let response = self.request_lock(namespace, name, &agent).await.inspect_err(|_| {
            tokio::spawn(self.clone().release_lost_lock([namespace, name].map(Value::from), agent));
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
        if let Err(error) = self.read_object("unlock", lock.0, Some(1)).await {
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
            let current = self.read_object("check_lock", lock.0.clone(), Some(3)).await?;
            response = current
                .filter(|_| started_at.elapsed() < LOCK_TIMEOUT)
                .ok_or_else(report_outdated_base)?;
        }
        Ok(())
    }

    /// Releases the lock with the `agentInfo` `agent`, whose request has failed or is delayed.
    async fn release_lost_lock(self, [namespace, name]: [Value; 2], agent: String) {
        let arguments =
            Value::create_struct([(1, Value::create_struct([(1, namespace), (2, name)]))]);
        for search_index in 0..LOST_LOCK_SEARCH_COUNT {
            sleep(LOCK_POLL_INTERVAL * 2_u32.pow(search_index)).await;
            if let Ok(Some(response)) =
                self.read_object("show_locks", arguments.clone(), None).await
                && let Some(lock) = (response.get_field(1).get_elements().iter())
                    .find(|it| *it.get_field(LISTED_LOCK_AGENT) == agent.as_str().into())
            {
                return self.release_lock(Lock::new(lock.get_field(LISTED_LOCK_ID))).await;
            }
        }
    }
}
