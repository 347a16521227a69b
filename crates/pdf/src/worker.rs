//! The worker process, and its parent's hold on it.
//!
//! They take turns. The parent sends a [`Task`], and then [`Chunk`]s whenever the worker
//! answers with [`Demand::Fetch`].

use std::{io, process::Stdio, time::Duration};

use serde::{Serialize, de::DeserializeOwned};
use shelf_confine::frame;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    process::{Child, Command},
    time::{Instant, timeout},
};

use crate::{Chunk, Demand, Error, Task, draw, read_arrived};

/// For one page, not counting the waits for the network.
const WORK_TIME_MAX: Duration = Duration::from_secs(20);
const REPLY_BYTES_MAX: u32 = 64 << 20;

/// A process that does one task. Dropping this kills it.
pub struct Worker {
    child: Child,
    time_left: Duration,
}

impl Worker {
    /// Runs `command`, which must call [`serve`], and gives its first step.
    pub async fn start(
        command: std::process::Command,
        task: Task,
    ) -> Result<(Self, Demand), Error> {
        let mut command = Command::from(command);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let child = command.kill_on_drop(true).spawn().map_err(|_| Error::NoWorker)?;
        let mut worker = Self { child, time_left: WORK_TIME_MAX };
        let step = worker.turn(&task).await?;
        Ok((worker, step))
    }

    /// Answers a [`Demand::Fetch`], and gives the next step.
    pub async fn supply(&mut self, chunks: Vec<Chunk>) -> Result<Demand, Error> {
        self.turn(&chunks).await
    }

    async fn turn(&mut self, message: &impl Serialize) -> Result<Demand, Error> {
        let start = Instant::now();
        let reply = timeout(self.time_left, self.exchange(frame(message))).await;
        self.time_left = self.time_left.saturating_sub(start.elapsed());
        reply.ok().flatten().unwrap_or(Err(Error::TooMuch))
    }

    async fn exchange(&mut self, frame: Vec<u8>) -> Option<Result<Demand, Error>> {
        self.child.stdin.as_mut()?.write_all(&frame).await.ok()?;
        let output = self.child.stdout.as_mut()?;
        let length = output.read_u32().await.ok().filter(|length| *length <= REPLY_BYTES_MAX)?;
        let mut reply = vec![0; length as usize];
        output.read_exact(&mut reply).await.ok()?;
        postcard::from_bytes(&reply).ok()
    }
}

/// The worker's whole life: confines the process, does one task, and returns.
pub fn serve() -> io::Result<()> {
    let task = receive()?;
    let mut fetch = |ranges| {
        send(&Ok(Demand::Fetch(ranges))).and_then(|()| receive()).map_err(|_| Error::NoWorker)
    };
    let confined = shelf_confine::this_process().ok_or(Error::NoWorker);
    send(&confined.and_then(|()| match task {
        Task::Draw(request) => draw(request, &mut fetch).map(Demand::Done),
        Task::Read { file_bytes, from } => {
            Ok(Demand::Read(read_arrived(file_bytes, from, &mut fetch)))
        }
    }))
}

fn send(step: &Result<Demand, Error>) -> io::Result<()> {
    shelf_confine::send(io::stdout(), step)
}

fn receive<T: DeserializeOwned>() -> io::Result<T> {
    shelf_confine::receive(io::stdin(), u32::MAX)
}
