//! The model of the executor: an attempt reads, fetches, and computes in time slices.

use std::time::Duration;

use rand::RngExt;
use shoal_core::{Assignment, AttemptError, AttemptId, NodeId, OutputSummary, ReadCounts};
use shoal_scheduler::{Event, FinishedAttempt};

use super::SlowKind;
use super::machine::Attempt;
use super::workload::{FileRange, StageModel};
use super::world::{LoadWorld, NodeStep};
use super::zones::CONNECTION_TIMEOUT;
use crate::scenario::draw_log_millis;

const TIME_SLICE: Duration = Duration::from_millis(5);
/// Building a pipeline and writing its output.
const ATTEMPT_CPU_TIME: Duration = Duration::from_micros(400);
const DECODE_NANOS_PER_BYTE: u64 = 6;
const STORE_NANOS_PER_BYTE: u64 = 1;
/// For each end of a transfer.
const TRANSFER_CPU_NANOS_PER_BYTE: u64 = 2;
/// The most that one attempt has in flight.
const FETCH_WINDOW_BYTES: u64 = 4 << 20;
/// On a stalled node, each time slice is followed by this multiple of other work.
const STALL_FACTOR: u32 = 19;
const SLOWDOWN_SAMPLE_INTERVAL: Duration = Duration::from_millis(60);

impl LoadWorld {
    pub(super) fn start_attempt(
        &mut self,
        node_id: NodeId,
        assignment: Assignment,
        inline_limit_bytes: Option<u64>,
    ) {
        let is_straggler = self.random.random_bool(self.options.stragglers);
        let store_latency = draw_log_millis(&mut self.random, 40.0, 120.0);
        let machine = self.get_machine(node_id);
        let mut files: Vec<FileRange> = assignment.descriptors.iter().map(decode_value).collect();
        let measure_files = |files: &[FileRange]| files.iter().map(|it| it.size_bytes).sum::<u64>();
        let unfetched_bytes = assignment.inputs.iter().map(|input| input.size_bytes).sum();
        let (machine_index, scanned_bytes) = (machine.node.machine, measure_files(&files));
        let input_bytes = scanned_bytes + unfetched_bytes;
        files.retain(|file| !machine.cache.has_file(file));
        let missed_bytes = measure_files(&files);

        let model: StageModel = decode_value(&assignment.fragment);
        let nanos = (input_bytes as f64 * model.nanos_per_byte) as u64;
        let cpu_time =
            ATTEMPT_CPU_TIME + Duration::from_nanos(nanos + DECODE_NANOS_PER_BYTE * missed_bytes);
        let read_time = store_latency
            + Duration::from_nanos(STORE_NANOS_PER_BYTE * missed_bytes)
            + 2 * machine.get_link_delay(SlowKind::StoreLink);
        let attempt_id = assignment.attempt_id;
        let attempt = Attempt {
            assignment,
            inline_limit_bytes,
            input_bytes,
            missed_files: files,
            missed_bytes,
            unfetched_bytes,
            remaining_cpu_time: if is_straggler { 10 * cpu_time } else { cpu_time },
            compute_time: Duration::ZERO,
        };
        machine.attempts.insert(attempt_id, attempt);
        if missed_bytes > 0 && !machine.can_reach_store() {
            return;
        }
        self.report.missed_bytes += missed_bytes;
        *self.report.scanned_bytes.entry(machine_index).or_default() += scanned_bytes;
        let delay = if missed_bytes > 0 { read_time } else { Duration::ZERO };
        self.schedule_step(node_id, self.get_now() + delay, NodeStep::Fetch(attempt_id));
    }

    /// Fetches the next window of an attempt's inputs, or makes it runnable if it has them all.
    pub(super) fn fetch_inputs(&mut self, node_id: NodeId, attempt_id: AttemptId) {
        let machine = self.get_machine(node_id);
        let Some(attempt) = machine.attempts.get_mut(&attempt_id) else { return };
        if attempt.unfetched_bytes == 0 {
            machine.runnable.insert(attempt_id);
            self.start_slices(node_id);
            return self.handle_event(node_id, Event::AttemptLoaded(attempt_id));
        }
        let window_bytes = attempt.unfetched_bytes.min(FETCH_WINDOW_BYTES);
        attempt.unfetched_bytes -= window_bytes;
        let inputs = attempt.assignment.inputs.iter();
        let mut locations: Vec<_> = inputs.flat_map(|input| input.outputs.clone()).collect();
        let is_lost =
            |holder| !self.machines.contains_key(&holder) || self.is_link_cut(node_id, holder);
        let lost: Vec<_> = locations.extract_if(.., |it| is_lost(it.holder)).collect();
        if !lost.is_empty() {
            self.get_machine(node_id).attempts.remove(&attempt_id);
            let is_silent = lost.iter().all(|it| self.machines.contains_key(&it.holder));
            let delay = if is_silent { CONNECTION_TIMEOUT } else { Duration::ZERO };
            let event = Event::AttemptFinished(attempt_id, Err(AttemptError::InputsLost(lost)));
            return self.schedule_step(node_id, self.get_now() + delay, NodeStep::Event(event));
        }
        let size_bytes = window_bytes / locations.len() as u64;
        let cpu_time = Duration::from_nanos(TRANSFER_CPU_NANOS_PER_BYTE * size_bytes);
        let mut fetched_at = self.get_now();
        for holder in locations.iter().map(|it| it.holder).filter(|&holder| holder != node_id) {
            let request_delay = 2 * self.get_machine(holder).get_link_delay(SlowKind::PeerLink);
            fetched_at =
                fetched_at.max(self.transfer_bytes(holder, node_id, size_bytes) + request_delay);
            for end in [holder, node_id] {
                self.get_machine(end).charge_overhead(cpu_time);
                self.report.cpu_time += cpu_time;
            }
        }
        self.schedule_step(node_id, fetched_at, NodeStep::Fetch(attempt_id));
    }

    pub(super) fn start_slices(&mut self, node_id: NodeId) {
        let (now, thread_count) = (self.get_now(), self.options.threads);
        let driver_time = Duration::from_millis(self.options.driver_millis);
        while let machine = self.get_machine(node_id)
            && machine.busy_thread_count < thread_count
            && let Some(query_id) = machine.driver_queue.pop_front()
        {
            machine.busy_thread_count += 1;
            let duration = driver_time.mul_f64(machine.get_cpu_slowdown());
            self.report.cpu_time += driver_time;
            self.schedule_step(node_id, now + duration, NodeStep::EndDriverWork(query_id));
        }
        let (is_load_shared, mut shared_bytes) = (self.options.share_loads, 0);
        while let slice_index = self.random.random()
            && let machine = self.get_machine(node_id)
            && machine.busy_thread_count < thread_count
            && let Some(attempt_id) = machine.take_runnable(slice_index)
        {
            let slowdown = machine.get_cpu_slowdown();
            let attempt = machine.attempts.get_mut(&attempt_id).expect("a runnable attempt exists");
            for file in attempt.missed_files.extract_if(.., |_| is_load_shared) {
                if machine.cache.has_file(&file) {
                    attempt.remaining_cpu_time -=
                        Duration::from_nanos(DECODE_NANOS_PER_BYTE * file.size_bytes);
                    shared_bytes += file.size_bytes;
                }
                machine.cache.insert_file(file);
            }
            let cpu_time = attempt.remaining_cpu_time.min(TIME_SLICE.div_f64(slowdown));
            let displaced_time = machine.displaced_time.min(TIME_SLICE);
            let duration = (cpu_time + displaced_time).mul_f64(slowdown);
            machine.displaced_time -= displaced_time;
            attempt.remaining_cpu_time -= cpu_time;
            attempt.compute_time += duration;
            *machine.service.entry(attempt.assignment.query_id).or_default() += duration;
            machine.busy_thread_count += 1;
            let stall = machine.stalled_until.saturating_sub(now).min(STALL_FACTOR * duration);
            self.report.cpu_time += cpu_time;
            self.schedule_step(node_id, now + duration + stall, NodeStep::EndSlice(attempt_id));
        }
        self.report.missed_bytes = self.report.missed_bytes.saturating_sub(shared_bytes);
    }

    pub(super) fn end_slice(&mut self, node_id: NodeId, attempt_id: AttemptId) {
        let now = self.get_now();
        let machine = self.get_machine(node_id);
        machine.busy_thread_count -= 1;
        let mut events = Vec::new();
        if now >= machine.next_slowdown_sample_at {
            machine.next_slowdown_sample_at = now + SLOWDOWN_SAMPLE_INTERVAL;
            events.push(Event::SlowdownMeasured(machine.get_cpu_slowdown() as f32));
        }
        match machine.attempts.get(&attempt_id) {
            Some(attempt) if attempt.remaining_cpu_time.is_zero() => {
                attempt.missed_files.iter().for_each(|&file| machine.cache.insert_file(file));
                events.push(Event::AttemptFinished(attempt_id, Ok(describe_output(attempt))));
                machine.attempts.remove(&attempt_id);
            }
            Some(_) => drop(machine.runnable.insert(attempt_id)),
            None => {}
        }
        self.start_slices(node_id);
        events.into_iter().for_each(|event| self.handle_event(node_id, event));
    }
}

fn describe_output(attempt: &Attempt) -> FinishedAttempt {
    let model: StageModel = decode_value(&attempt.assignment.fragment);
    let size_bytes =
        model.fixed_output_bytes + (attempt.input_bytes as f64 * model.selectivity) as u64;
    let bucket_bytes = size_bytes.div_ceil(model.bucket_count.into());
    let summary = OutputSummary {
        bucket_bytes: vec![bucket_bytes; model.bucket_count as usize],
        row_count: 1,
        compute_time: attempt.compute_time,
        reads: ReadCounts { store_bytes: attempt.missed_bytes, ..ReadCounts::default() },
        ..OutputSummary::default()
    };
    let is_inline = attempt.inline_limit_bytes.is_some_and(|limit| size_bytes <= limit);
    FinishedAttempt {
        summary,
        inline_output: is_inline.then(|| vec![0; size_bytes as usize].into()),
    }
}

fn decode_value<T: serde::de::DeserializeOwned>(encoded: &bytes::Bytes) -> T {
    postcard::from_bytes(encoded).expect("the workload encoded the value")
}
