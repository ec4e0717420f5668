//! The queries of a run under load: their graphs, and what their stages cost.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use shoal_core::{InputMode, QueryGraph, ScanTask, Stage, StageInput, Tasks, WorkloadClass};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{LoadOptions, WorkloadKind};
use crate::timeline::Time;

/// Of [`WorkloadKind::Shippers`].
pub(super) const LOOKUP_TEMPLATE: u64 = 0;
const PANEL_COUNT: u64 = 8;
const MIXED_TEMPLATE_COUNT: u64 = 24;
const COMMIT_INTERVAL: Duration = Duration::from_secs(5);
const WALLBOARD_INTERVAL: Duration = Duration::from_secs(10);
/// The lake grows with the cluster up to this size. A larger cluster gets more queries instead.
const MAX_SCALED_THREAD_COUNT: u64 = 100;

/// The stand-in for an encoded plan.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct StageModel {
    pub(super) nanos_per_byte: f64,
    /// The output bytes for each input byte.
    pub(super) selectivity: f64,
    /// What each attempt adds to that, as a partial aggregate does.
    pub(super) fixed_output_bytes: u64,
    pub(super) bucket_count: u32,
}

/// The stand-in for a task's descriptor.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct FileRange {
    pub(super) key: u64,
    pub(super) size_bytes: u64,
}

pub(super) struct PlannedQuery {
    pub(super) class: WorkloadClass,
    pub(super) user: String,
    pub(super) graph: QueryGraph,
    /// On warm caches.
    pub(super) compute_time: Duration,
    pub(super) has_large_shuffle: bool,
    pub(super) is_heavy_panel: bool,
    pub(super) template: u64,
}

impl PlannedQuery {
    /// Gives `share` of the files new keys. Every query selects the same files.
    pub(super) fn replace_files(&mut self, share: f64) {
        for stage in &mut self.graph.stages {
            let Tasks::Scan(tasks) = &mut stage.tasks else { continue };
            for task in
                tasks.iter_mut().filter(|it| (it.locality_key as f64) < share * u64::MAX as f64)
            {
                *task =
                    create_task(FileRange { key: !task.locality_key, size_bytes: task.cost_bytes });
            }
        }
    }
}

fn create_task(file: FileRange) -> ScanTask {
    ScanTask {
        descriptor: postcard::to_stdvec(&file).expect("a range has a fixed size").into(),
        locality_key: file.key,
        cost_bytes: file.size_bytes,
    }
}

pub(super) struct Workload {
    random: SmallRng,
    kind: WorkloadKind,
    thread_count: u64,
    mean_refresh_time: Duration,
    heavy_panel_seconds: Option<f64>,
    /// The wallboard queries that arrive at `next_tick_at`.
    synchronized_queries: Vec<PlannedQuery>,
    next_tick_at: Time,
}

impl Workload {
    pub(super) fn new(options: &LoadOptions) -> Self {
        const SAMPLE_COUNT: u32 = 1000;
        let mut workload = Self {
            random: SmallRng::seed_from_u64(0),
            kind: options.workload,
            thread_count: options.nodes as u64 * u64::from(options.threads),
            mean_refresh_time: Duration::ZERO,
            heavy_panel_seconds: None,
            synchronized_queries: Vec::new(),
            next_tick_at: Time::ZERO,
        };
        let samples = (0..SAMPLE_COUNT).flat_map(|_| {
            workload.next_tick_at = Time::ZERO;
            workload.draw_refresh(Time::ZERO, 1.0)
        });
        let total_time: Duration = samples.map(|query| query.compute_time).sum();
        let random = SmallRng::seed_from_u64(options.seed);
        Self {
            random,
            mean_refresh_time: total_time / SAMPLE_COUNT,
            heavy_panel_seconds: options.heavy_panel_seconds,
            ..workload
        }
    }

    /// Returns the time until the next refresh of a Poisson process that offers `load`.
    pub(super) fn draw_interval(&mut self, load: f64) -> Duration {
        let exponential = -(1.0 - self.random.random::<f64>()).ln();
        self.mean_refresh_time.mul_f64(exponential / load / self.thread_count as f64)
    }

    /// Returns the panels of one dashboard, and sometimes an analyst's query.
    pub(super) fn draw_refresh(&mut self, now: Time, cost_factor: f64) -> Vec<PlannedQuery> {
        if self.kind == WorkloadKind::Target {
            return self.draw_target_refresh(now, cost_factor);
        }
        if self.kind == WorkloadKind::HotFiles {
            return vec![self.draw_hot_file_query(cost_factor)];
        }
        if self.kind == WorkloadKind::Light {
            return vec![self.draw_light_query(cost_factor)];
        }
        if self.kind == WorkloadKind::Shippers {
            return vec![self.draw_shipper_query(cost_factor)];
        }
        if self.kind == WorkloadKind::LargeFiles {
            let query = self.draw_large_file_query(cost_factor);
            let heavy_seconds =
                self.heavy_panel_seconds.filter(|_| self.random.random_ratio(1, 32));
            return [query].into_iter().chain(heavy_seconds.map(create_heavy_panel)).collect();
        }
        let has_analyst = self.kind == WorkloadKind::Mixed && self.random.random_bool(0.4);
        let panels = (0..PANEL_COUNT).map(|panel| (WorkloadClass::Dashboard, panel));
        (panels.chain(has_analyst.then_some((WorkloadClass::Analyst, 0))))
            .map(|(class, panel)| self.draw_query(now, class, panel, cost_factor))
            .collect()
    }

    fn draw_user(&mut self, class: WorkloadClass) -> String {
        match class {
            WorkloadClass::Dashboard => "dashboard".to_owned(),
            WorkloadClass::Analyst => format!("analyst{}", self.random.random_range(0..30)),
        }
    }

    /// The sizes and rates follow the profiles of the mixed benchmark on its reference cluster.
    fn draw_large_file_query(&mut self, cost_factor: f64) -> PlannedQuery {
        const DAY_COUNT: u64 = 32;
        let is_analyst = self.random.random_ratio(1, 21);
        let class = if is_analyst { WorkloadClass::Analyst } else { WorkloadClass::Dashboard };
        let template = self.random.random_range(if is_analyst { 32..40 } else { 0..32 });
        let has_large_shuffle = template >= 24;
        let (day_count, tasks_per_day) = match template {
            32.. => (self.random.random_range(3..=15), 4),
            24.. => (self.random.random_range(1..=4), 6),
            _ => ([1, 2, 8, 31][self.random.random_range(0..4)], 3),
        };
        let first_day = self.random.random_range(0..=DAY_COUNT - day_count);
        let task_count = day_count * tasks_per_day;
        let files = (0..task_count).map(|index| FileRange {
            key: xxh3_64_with_seed(&(first_day * tasks_per_day + index).to_le_bytes(), 0),
            size_bytes: 40_000_000,
        });
        let weight = 0.35 * 1.3_f64.powi((template % 8) as i32);
        let create_model = |nanos_per_byte, selectivity, bucket_count| StageModel {
            nanos_per_byte,
            selectivity,
            fixed_output_bytes: 4000,
            bucket_count,
        };
        let mut builder = GraphBuilder { template, cost_factor, ..GraphBuilder::default() };
        if has_large_shuffle {
            builder.add_scan(create_model(4.0 * weight, 0.15 * weight, 160), files);
            builder.add_consumer(create_model(15.0, 0.0, 1));
        } else {
            builder.add_scan(create_model(0.25 * weight, 0.0, 1), files);
        }
        builder.add_consumer(create_model(4.0, 0.0, 1));
        builder.finish_query(class, self.draw_user(class), has_large_shuffle)
    }

    /// The shares and costs follow the query log of `full` on the daily cluster.
    fn draw_target_refresh(&mut self, now: Time, cost_factor: f64) -> Vec<PlannedQuery> {
        let mut queries = Vec::new();
        let mut draw_queries = |random: &mut SmallRng, templates: Range<u64>, cpu_seconds: f64| {
            let day_count = [2, 2, 8, 8, 15, 31][random.random_range(0..6)];
            let create_query =
                |template| create_target_query(template, day_count, cpu_seconds * cost_factor);
            queries.extend(templates.map(create_query));
        };
        let random = &mut self.random;
        let first = 5 * random.random_range(0..6);
        let kind = random.random_range(0..520);
        match kind {
            0..240 => {
                let tenant_rank = 20_000_f64.powf(random.random()).floor();
                draw_queries(random, first..first + 5, 0.012 + 0.25 / tenant_rank)
            }
            240..315 => draw_queries(random, 40 + first..48 + first, 0.04),
            315..510 => {
                let (template, factor) = (random.random_range(80..112), random.random::<f64>());
                draw_queries(random, template..template + 1, 0.07 * 10_f64.powf(factor))
            }
            _ => draw_queries(random, 120 + kind % 8..121 + kind % 8, 4.0),
        }
        if kind >= 510 {
            queries[0].class = WorkloadClass::Analyst;
            queries[0].user = self.draw_user(WorkloadClass::Analyst);
        } else if (240..278).contains(&kind) {
            self.synchronized_queries.append(&mut queries);
        }
        if now >= self.next_tick_at {
            self.next_tick_at = now + WALLBOARD_INTERVAL;
            queries.append(&mut self.synchronized_queries);
        }
        queries
    }

    fn draw_hot_file_query(&mut self, cost_factor: f64) -> PlannedQuery {
        let index = 200_f64.powf(self.random.random()) as u64;
        let file =
            FileRange { key: xxh3_64_with_seed(&index.to_le_bytes(), 0), size_bytes: 40_000_000 };
        let model = StageModel {
            nanos_per_byte: 2.5,
            selectivity: 0.0,
            fixed_output_bytes: 4000,
            bucket_count: 1,
        };
        let mut builder = GraphBuilder { cost_factor, ..GraphBuilder::default() };
        builder.add_scan(model, [file].into_iter());
        builder.add_consumer(model);
        builder.finish_query(WorkloadClass::Dashboard, "dashboard".to_owned(), false)
    }

    /// A light query's tasks take 8 ms on average, and another's 100 ms.
    fn draw_light_query(&mut self, cost_factor: f64) -> PlannedQuery {
        let (template, task_count) = match self.random.random_ratio(9, 10) {
            true => (LOOKUP_TEMPLATE, self.random.random_range(1..=4)),
            false => (1, 32),
        };
        let first_task = self.random.random_range(0..256);
        let files = (first_task..first_task + task_count).map(|index: u64| FileRange {
            key: xxh3_64_with_seed(&(index % 256).to_le_bytes(), 0),
            size_bytes: 2_000_000,
        });
        let model = StageModel {
            nanos_per_byte: 1.6,
            selectivity: 0.0,
            fixed_output_bytes: 4000,
            bucket_count: 1,
        };
        let mut builder = GraphBuilder { template, cost_factor, ..GraphBuilder::default() };
        builder.add_scan(model, files);
        builder.add_consumer(model);
        builder.finish_query(WorkloadClass::Dashboard, "dashboard".to_owned(), false)
    }

    /// The costs follow those of the mixed lake on three nodes of two threads, and grow with the cluster.
    fn draw_shipper_query(&mut self, cost_factor: f64) -> PlannedQuery {
        const TASK_BYTES: u64 = 20_000_000;
        let scale = self.thread_count.min(MAX_SCALED_THREAD_COUNT).div_ceil(6);
        let kind = self.random.random_range(0..30);
        let (template, task_count, scan_seconds, bucket_seconds) = match kind {
            0..10 => (LOOKUP_TEMPLATE, 1, 0.003 / scale as f64, 0.0),
            10..20 => (1, 14 * scale, 0.02, 0.0),
            20..29 => (3, 56 * scale, 0.13, 0.05),
            _ => (3, 56 * scale, 1.5, 4.5),
        };
        let first_task = if task_count == 1 { self.random.random_range(0..14 * scale) } else { 0 };
        let files = (first_task..first_task + task_count).map(|index| FileRange {
            key: xxh3_64_with_seed(&index.to_le_bytes(), template / 2),
            size_bytes: TASK_BYTES,
        });
        let convert_seconds =
            |seconds: f64| 1e9 * seconds * scale as f64 / (task_count * TASK_BYTES) as f64;
        let create_model = |nanos_per_byte, selectivity, bucket_count| StageModel {
            nanos_per_byte,
            selectivity,
            fixed_output_bytes: 4000,
            bucket_count,
        };
        let mut builder = GraphBuilder { template, cost_factor, ..GraphBuilder::default() };
        if bucket_seconds > 0.0 {
            let (selectivity, bucket_count) = (convert_seconds(bucket_seconds) / 40.0, 24 * scale);
            let scan =
                create_model(convert_seconds(scan_seconds), selectivity, bucket_count as u32);
            builder.add_scan(scan, files);
            builder.add_consumer(create_model(40.0, 0.0, 1));
        } else {
            builder.add_scan(create_model(convert_seconds(scan_seconds), 0.0, 1), files);
        }
        builder.add_consumer(create_model(4.0, 0.0, 1));
        let user = "dashboard".to_owned();
        let query = builder.finish_query(WorkloadClass::Dashboard, user, bucket_seconds > 0.0);
        PlannedQuery { is_heavy_panel: kind == 29, ..query }
    }

    fn draw_query(
        &mut self,
        now: Time,
        class: WorkloadClass,
        panel: u64,
        cost_factor: f64,
    ) -> PlannedQuery {
        let user = self.draw_user(class);
        let scale = self.thread_count.min(MAX_SCALED_THREAD_COUNT) as f64;
        let (template, file_count, file_bytes) = match (self.kind, class) {
            (WorkloadKind::Uniform, _) => (panel, 20.0 * scale, 14_000_000),
            (_, class) => {
                let (min, max): (f64, f64) =
                    if class == WorkloadClass::Analyst { (1.0, 5.0) } else { (0.05, 2.5) };
                let files_per_thread = min * (max / min).powf(self.random.random());
                let template = self.random.random_range(0..MIXED_TEMPLATE_COUNT);
                (template, (files_per_thread * scale).ceil(), 2_400_000)
            }
        };
        let is_mixed = self.kind == WorkloadKind::Mixed;
        let has_large_shuffle = is_mixed && template % 3 == 0;
        let first_file = (now.as_millis() / COMMIT_INTERVAL.as_millis()) as u64;
        let table = if is_mixed { template / PANEL_COUNT } else { 0 };
        let files = (first_file..first_file + file_count as u64).map(|index| FileRange {
            key: xxh3_64_with_seed(&index.to_le_bytes(), table),
            size_bytes: file_bytes,
        });

        let weight = 0.5 + (template % PANEL_COUNT) as f64 / 7.0;
        let mut builder = GraphBuilder { template, cost_factor, ..GraphBuilder::default() };
        let bucket_count = (file_count * file_bytes as f64 / 16e6).clamp(1.0, 4.0 * scale) as u32;
        let create_model = |nanos_per_byte, selectivity, bucket_count| StageModel {
            nanos_per_byte,
            selectivity,
            fixed_output_bytes: 2000 << (template % 6),
            bucket_count,
        };
        if has_large_shuffle {
            builder.add_scan(create_model(6.0 * weight, 0.4, bucket_count), files);
            builder.add_consumer(create_model(15.0 * weight, 0.0, 1));
        } else {
            let nanos_per_byte = weight * if is_mixed { 0.6 } else { 0.15 };
            builder.add_scan(create_model(nanos_per_byte, 0.0, bucket_count), files);
            builder.add_consumer(create_model(4.0, 0.0, 1));
        }
        builder.add_consumer(create_model(4.0, 0.0, 1));
        builder.finish_query(class, user, has_large_shuffle)
    }
}

/// Returns a scan of the newest days of one of three tables. `cpu_seconds` is the mean over all
/// templates and ranges. One template in five shuffles rows, and costs six times as much as another.
fn create_target_query(template: u64, day_count: u64, cpu_seconds: f64) -> PlannedQuery {
    const TASK_BYTES: u64 = 20_000_000;
    const MEAN_TASK_COUNT: u64 = 47;
    // A task is a row group. Half of the templates read shipments, and a quarter each invoices and events.
    let (table, tasks_per_day) = [(0, 2), (1, 2), (0, 2), (2, 11)][template as usize % 4];
    let files = (0..day_count * tasks_per_day).map(|index| FileRange {
        key: xxh3_64_with_seed(&index.to_le_bytes(), table),
        size_bytes: TASK_BYTES,
    });
    let nanos_per_byte = cpu_seconds * 1e9 / (MEAN_TASK_COUNT * TASK_BYTES) as f64;
    let nanos_per_byte = nanos_per_byte * if table == 2 { 0.55 } else { 1.8 };
    let create_model = |nanos_per_byte, selectivity, bucket_count| StageModel {
        nanos_per_byte,
        selectivity,
        fixed_output_bytes: 4000,
        bucket_count,
    };
    let has_large_shuffle = template % 5 == 4;
    let mut builder = GraphBuilder { template, cost_factor: 1.0, ..GraphBuilder::default() };
    if has_large_shuffle {
        builder.add_scan(create_model(2.0 * nanos_per_byte, nanos_per_byte / 15.0, 24), files);
        builder.add_consumer(create_model(15.0, 0.0, 1));
    } else {
        builder.add_scan(create_model(0.5 * nanos_per_byte, 0.0, 1), files);
    }
    builder.add_consumer(create_model(4.0, 0.0, 1));
    builder.finish_query(WorkloadClass::Dashboard, "dashboard".to_owned(), has_large_shuffle)
}

/// Returns a window over a week of rows: a scan that shuffles them all, and a sort that costs twice as much.
fn create_heavy_panel(cpu_seconds: f64) -> PlannedQuery {
    const TASK_COUNT: u64 = 42;
    const TASK_BYTES: u64 = 40_000_000;
    const SELECTIVITY: f64 = 0.2;
    let files = (0..TASK_COUNT).map(|index| FileRange {
        key: xxh3_64_with_seed(&index.to_le_bytes(), 0),
        size_bytes: TASK_BYTES,
    });
    let scan_nanos_per_byte = cpu_seconds / 3.0 * 1e9 / (TASK_COUNT * TASK_BYTES) as f64;
    let create_model = |nanos_per_byte, selectivity, bucket_count| StageModel {
        nanos_per_byte,
        selectivity,
        fixed_output_bytes: 4000,
        bucket_count,
    };
    let mut builder = GraphBuilder { template: 41, cost_factor: 1.0, ..GraphBuilder::default() };
    builder.add_scan(create_model(scan_nanos_per_byte, SELECTIVITY, 160), files);
    builder.add_consumer(create_model(2.0 * scan_nanos_per_byte / SELECTIVITY, 0.0, 1));
    builder.add_consumer(create_model(4.0, 0.0, 1));
    let query = builder.finish_query(WorkloadClass::Dashboard, "dashboard".to_owned(), true);
    PlannedQuery { is_heavy_panel: true, ..query }
}

/// Builds a chain of stages.
#[derive(Default)]
struct GraphBuilder {
    template: u64,
    cost_factor: f64,
    stages: Vec<Stage>,
    compute_time: Duration,
    /// Of the last stage, like the next field.
    output_bytes: f64,
    bucket_count: u32,
}

impl GraphBuilder {
    fn finish_query(
        self,
        class: WorkloadClass,
        user: String,
        has_large_shuffle: bool,
    ) -> PlannedQuery {
        let graph = QueryGraph { stages: self.stages, result_schema: Default::default() };
        PlannedQuery {
            class,
            user,
            graph,
            compute_time: self.compute_time,
            has_large_shuffle,
            is_heavy_panel: false,
            template: self.template,
        }
    }

    fn add_scan(&mut self, model: StageModel, files: impl Iterator<Item = FileRange>) {
        let tasks: Vec<_> = files.map(create_task).collect();
        let input_bytes = tasks.iter().map(|task| task.cost_bytes as f64).sum();
        self.add_stage(model, Tasks::Scan(tasks), Vec::new(), input_bytes);
    }

    fn add_consumer(&mut self, model: StageModel) {
        let input =
            StageInput { stage: self.stages.len() as u32 - 1, mode: InputMode::Partitioned };
        self.add_stage(model, Tasks::Buckets(self.bucket_count), vec![input], self.output_bytes);
    }

    fn add_stage(
        &mut self,
        mut model: StageModel,
        tasks: Tasks,
        inputs: Vec<StageInput>,
        input_bytes: f64,
    ) {
        model.nanos_per_byte *= self.cost_factor;
        self.compute_time += Duration::from_nanos((input_bytes * model.nanos_per_byte) as u64);
        (self.output_bytes, self.bucket_count) =
            (input_bytes * model.selectivity, model.bucket_count);
        let fragment = postcard::to_stdvec(&model).expect("a model has a fixed size").into();
        let shape = xxh3_64_with_seed(&self.stages.len().to_le_bytes(), self.template);
        // Half of the large shuffles come from aggregates, which the planner expects to reduce.
        let is_reducing = model.selectivity == 0.0 || self.template.is_multiple_of(2);
        self.stages.push(Stage {
            fragment,
            shape,
            is_reducing,
            tasks,
            inputs,
            is_deterministic: true,
        });
    }
}
