//! Child processes that cannot outlive their parent, and what the system reports about them.

use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use parking_lot::Mutex;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::process::{ChildStdout, Command};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

/// How long a process may take to exit after SIGTERM before it gets SIGKILL.
/// Exceeds the longest drain of a node.
const STOP_TIMEOUT: Duration = Duration::from_secs(30);

/// A child process that is killed when this value is dropped or, on Linux, when its parent dies.
pub struct Process {
    pid: u32,
    exit_status: watch::Receiver<Option<ExitStatus>>,
    /// The last reading, which stays available after the process has exited.
    cpu_seconds: Mutex<f64>,
    _reaper: AbortOnDropHandle<()>,
}

impl Process {
    /// Starts `command` on `cpus` (all of the parent's if empty), and returns its stdout if piped.
    ///
    /// Linux ties the child's life to the calling *thread*, so do not call this from a blocking
    /// task. The child gets its own process group: Ctrl-C reaches only the parent, which decides
    /// the order of shutdown.
    pub fn spawn(mut command: Command, cpus: &[usize]) -> Result<(Self, Option<ChildStdout>)> {
        command.stdin(Stdio::null()).process_group(0).kill_on_drop(true);
        platform::configure_child(&mut command, cpus)?;
        let program = command.as_std().get_program().to_owned();
        let mut child =
            command.spawn().with_context(|| format!("cannot start {}", program.display()))?;
        let pid = child.id().context("the child process has no ID")?;
        let stdout = child.stdout.take();
        let (sender, exit_status) = watch::channel(None);
        let reaper = AbortOnDropHandle::new(tokio::spawn(async move {
            sender.send_replace(child.wait().await.ok());
        }));
        Ok((Self { pid, exit_status, cpu_seconds: Mutex::new(0.0), _reaper: reaper }, stdout))
    }

    /// Returns `None` while the process runs.
    pub fn get_exit_status(&self) -> Option<ExitStatus> {
        *self.exit_status.borrow()
    }

    /// Whether the process has not exited yet. A stopped process counts as running.
    pub fn is_running(&self) -> bool {
        self.get_exit_status().is_none()
    }

    /// Waits until the process has exited and been reaped.
    pub async fn wait_for_exit(&self) -> Result<ExitStatus> {
        let mut receiver = self.exit_status.clone();
        let status = *receiver.wait_for(Option::is_some).await?;
        status.context("the exit status is missing")
    }

    /// Sends `signal` unless the process has been reaped, after which its ID may be another's.
    pub fn send_signal(&self, signal: Signal) {
        if self.is_running() {
            // The only possible failure is that the process has just exited.
            let _ = kill(Pid::from_raw(self.pid.cast_signed()), signal);
        }
    }

    /// Takes a last CPU reading, then sends SIGKILL.
    pub fn kill(&self) {
        self.measure_cpu_seconds();
        self.send_signal(Signal::SIGKILL);
    }

    /// Sends SIGTERM, then SIGKILL after a timeout, and waits for the exit.
    pub async fn stop(&self) {
        self.send_signal(Signal::SIGTERM);
        self.send_signal(Signal::SIGCONT);
        if tokio::time::timeout(STOP_TIMEOUT, self.wait_for_exit()).await.is_err() {
            self.kill();
            let _ = self.wait_for_exit().await;
        }
    }

    /// Returns the user and system time of all threads, or the last reading after an exit.
    pub fn measure_cpu_seconds(&self) -> f64 {
        let mut cpu_seconds = self.cpu_seconds.lock();
        if self.is_running() {
            *cpu_seconds = cpu_seconds.max(measure_cpu_seconds(self.pid));
        }
        *cpu_seconds
    }
}

/// Returns the user and system time of the process `pid`, or zero if there is no such process.
pub fn measure_cpu_seconds(pid: u32) -> f64 {
    let pid = sysinfo::Pid::from_u32(pid);
    let Ok(mut system) = System::new() else { return 0.0 };
    let fields = ProcessRefreshKind::nothing().without_tasks().with_cpu();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, fields);
    system.process(pid).map_or(0.0, |process| process.accumulated_cpu_time() as f64 / 1e3)
}

/// Returns the machine's memory, or the container's limit if that is lower.
pub fn get_memory_bytes() -> Result<u64> {
    let mut system = System::new()?;
    system.refresh_memory();
    let pid = sysinfo::Pid::from_u32(std::process::id());
    system.refresh_processes(sysinfo::ProcessesToUpdate::Some(&[pid]), false);
    // A container is the root cgroup that it sees, and a service is one below the root.
    let cgroups = [system.cgroup_limits(), system.process(pid).and_then(|it| it.cgroup_limits())];
    Ok(cgroups.iter().flatten().map(|it| it.total_memory).fold(system.total_memory(), u64::min))
}

/// Returns the number of cores that this process may use.
pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Raises the limit on open files: hundreds of nodes need more than the usual 1,024.
pub fn raise_file_descriptor_limit() -> Result<()> {
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    Ok(setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit)?)
}

/// Installs handlers for SIGINT, SIGTERM and SIGHUP now, and returns a future that completes at
/// the first of them, so that a signal during start-up is not lost.
pub fn listen_for_shutdown() -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
        }
    })
}

pub(crate) use platform::unshare_network;
pub use platform::{list_allowed_cpus, pin_current_process};

#[cfg(target_os = "linux")]
mod platform {
    use std::os::unix::fs::MetadataExt;

    use nix::sched::{CloneFlags, CpuSet, sched_getaffinity, sched_setaffinity, unshare};
    use nix::sys::prctl::set_pdeathsig;
    use nix::unistd::{getpid, getppid};

    use super::{Command, Pid, Result, Signal};

    #[expect(unsafe_code, reason = "both settings must be made between fork and exec")]
    pub(super) fn configure_child(command: &mut Command, cpus: &[usize]) -> Result<()> {
        let cpu_set = (!cpus.is_empty()).then(|| create_cpu_set(cpus)).transpose()?;
        let parent = getpid();
        let configure = move || {
            set_pdeathsig(Signal::SIGKILL)?;
            if getppid() != parent {
                // The parent died before the previous call took effect.
                return Err(nix::Error::ESRCH.into());
            }
            if let Some(cpu_set) = &cpu_set {
                sched_setaffinity(Pid::from_raw(0), cpu_set)?;
            }
            Ok(())
        };
        // SAFETY: `configure` only makes system calls. It neither allocates nor takes a lock.
        unsafe { command.pre_exec(configure) };
        Ok(())
    }

    /// Returns the CPUs in the calling thread's affinity mask.
    pub fn list_allowed_cpus() -> Result<Vec<usize>> {
        let cpu_set = sched_getaffinity(Pid::from_raw(0))?;
        Ok((0..CpuSet::count()).filter(|&cpu| cpu_set.is_set(cpu) == Ok(true)).collect())
    }

    /// Restricts every thread of this process to `cpus`.
    pub fn pin_current_process(cpus: &[usize]) -> Result<()> {
        let cpu_set = create_cpu_set(cpus)?;
        for entry in std::fs::read_dir("/proc/self/task")? {
            let thread_id = entry?.file_name().to_string_lossy().parse()?;
            match sched_setaffinity(Pid::from_raw(thread_id), &cpu_set) {
                Ok(()) | Err(nix::Error::ESRCH) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Enters a new network namespace, as the root of a new user namespace, which needs no privileges.
    pub(crate) fn unshare_network() -> Result<()> {
        let owner = std::fs::metadata("/proc/self")?;
        unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNET)?;
        std::fs::write("/proc/self/setgroups", "deny")?;
        std::fs::write("/proc/self/uid_map", format!("0 {} 1", owner.uid()))?;
        Ok(std::fs::write("/proc/self/gid_map", format!("0 {} 1", owner.gid()))?)
    }

    fn create_cpu_set(cpus: &[usize]) -> Result<CpuSet> {
        let mut cpu_set = CpuSet::new();
        cpus.iter().try_for_each(|&cpu| cpu_set.set(cpu))?;
        Ok(cpu_set)
    }
}

#[cfg(not(target_os = "linux"))]
mod platform {
    use anyhow::{bail, ensure};

    use super::{Command, Result};

    const PINNING_ERROR: &str = "CPU pinning requires Linux";

    pub(super) fn configure_child(_command: &mut Command, cpus: &[usize]) -> Result<()> {
        ensure!(cpus.is_empty(), PINNING_ERROR);
        Ok(())
    }

    pub(crate) fn unshare_network() -> Result<()> {
        bail!("network namespaces require Linux")
    }

    /// Fails: only Linux has affinity masks.
    pub fn list_allowed_cpus() -> Result<Vec<usize>> {
        bail!(PINNING_ERROR)
    }

    /// Fails: only Linux has affinity masks.
    pub fn pin_current_process(_cpus: &[usize]) -> Result<()> {
        bail!(PINNING_ERROR)
    }
}
