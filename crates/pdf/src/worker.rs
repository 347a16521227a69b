//! The worker process, and its parent's hold on it.
//!
//! They take turns. The parent sends a [`Task`], and then [`Chunk`]s whenever the worker
//! answers with [`Demand::Fetch`].

use std::{io, time::Duration};

use serde::Serialize;
use shelf_confine::{Command, at_once, from_parent, to_parent};

use crate::{
    Chunk, Demand, Error, Task, arrived,
    excerpt::{Coming, Excerpt},
    render,
};

/// The argument with which this program must run [`serve`].
pub const WORKER_COMMAND: &str = "draw-pdf";

/// For one page, not counting the waits for the network.
const WORK_TIME_MAX: Duration = Duration::from_secs(20);
const REPLY_BYTES_MAX: u32 = 64 << 20;

/// A process that does one task. Dropping this kills it.
pub struct Worker(shelf_confine::Worker);

impl Worker {
    /// Runs `command`, which must call [`serve`], and gives its first step.
    pub async fn start(command: Command, task: Task) -> Result<(Self, Demand), Error> {
        let started = shelf_confine::Worker::start(command, WORK_TIME_MAX, REPLY_BYTES_MAX).await;
        let mut worker = Self(started.map_err(|_| Error::NoWorker)?);
        let step = worker.turn(&task).await?;
        Ok((worker, step))
    }

    /// Answers a [`Demand::Fetch`], and gives the next step.
    pub async fn supply(&mut self, chunks: Vec<Chunk>) -> Result<Demand, Error> {
        self.turn(&chunks).await
    }

    async fn turn(&mut self, message: &impl Serialize) -> Result<Demand, Error> {
        self.0.ask(message).await.unwrap_or(Err(Error::TooMuch))
    }
}

/// The worker's whole life: confines the process, does one task, and returns.
pub fn serve() -> io::Result<()> {
    at_once(work())
}

/// As [`serve`], for a web worker, which cannot block.
pub async fn work() -> io::Result<()> {
    let task = from_parent().await?;
    let mut fetch = |ranges| -> Coming {
        Box::pin(async {
            send(&Ok(Demand::Fetch(ranges))).map_err(|_| Error::NoWorker)?;
            from_parent().await.map_err(|_| Error::NoWorker)
        })
    };
    send(&match task {
        _ if shelf_confine::this_process().is_none() => Err(Error::NoWorker),
        Task::Draw(request) => {
            let excerpt = Excerpt::new(request.file_bytes, &mut fetch);
            render::draw_from(excerpt, request).await.map(Demand::Done)
        }
        Task::Read { file_bytes, from } => {
            Ok(Demand::Read(arrived::read_from(Excerpt::new(file_bytes, &mut fetch), from).await))
        }
    })
}

fn send(step: &Result<Demand, Error>) -> io::Result<()> {
    to_parent(step)
}
