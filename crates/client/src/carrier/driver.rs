//! The one task that dials, runs every link, and keeps the controller's time. It decides nothing.

use std::{
    future::{Future, poll_fn},
    io::{
        self,
        ErrorKind::{ConnectionRefused, InvalidData, Unsupported},
    },
    mem::replace,
    pin::pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{AbortHandle, BoxFuture, abortable},
    stream::FuturesUnordered,
};
use shelf_net::{
    entry,
    host::Booking,
    identity::ServerId,
    lane::Direction,
    link::{LinkError, schedule::Schedule},
    time::{Instant, sleep_until, timeout},
    visit::MARK,
};
use tokio::sync::mpsc;

use super::{
    Shared,
    control::{Action, Control, Dial, Event, LinkEvent, LinkId, Loss, Report},
    early::{Connecting, EarlyConnection, connect},
    holding::Wish,
    link::{Link, first_ushers},
    paths,
    port::{Port, Switchboard},
    timing::SCOUT_EVERY,
};

type Links = FuturesUnordered<BoxFuture<'static, ()>>;

pub struct Driver {
    shared: Arc<Shared>,
    board: Switchboard,
    wishes: mpsc::Receiver<Wish>,
    steady_links: Links,
    /// A visit has at most one.
    visit_links: Links,
    /// The question whether the day's ration has room for a visit, and then that room.
    asking: Option<BoxFuture<'static, Option<Booking>>>,
    booking: Option<Booking>,
    /// The question whether the day's round of scouting is still free.
    booking_scouts: Option<BoxFuture<'static, bool>>,
    early: EarlyConnection,
    /// For hanging up any one of `steady_links`, which also has a scout's.
    handles: Vec<(LinkId, AbortHandle)>,
    /// The generation of the roster that the guards were chosen by, and when it was signed.
    roster_seen: (u64, Duration),
    woke_at: Instant,
    /// What the rest of the client was last told.
    report: Report,
}

impl Driver {
    /// `guards` are those that the client had at its last stop.
    pub fn new(
        shared: Arc<Shared>,
        control: Control,
        guards: &[ServerId],
        wishes: mpsc::Receiver<Wish>,
    ) -> Self {
        let mut driver = Self {
            report: control.report(Instant::now()),
            board: Switchboard::new(control, shared.mailbox.clone()),
            wishes,
            steady_links: Links::new(),
            visit_links: Links::new(),
            asking: None,
            booking: None,
            booking_scouts: None,
            early: EarlyConnection::default(),
            handles: Vec::new(),
            roster_seen: Default::default(),
            woke_at: shared.woke_at(),
            shared,
        };
        driver.renew_guards(guards);
        driver.publish_report();
        driver
    }

    /// Runs until it is dropped.
    pub async fn run(mut self) {
        let mut timer = pin!(sleep_until(Instant::now()));
        poll_fn(|cx| {
            self.tell(Event::Slept(self.shared.host.platform().time_asleep()));
            self.poll_wishes(cx);
            self.poll_steady(cx);
            self.poll_scouts_booking(cx);
            self.poll_visit(cx);
            self.early.poll(cx);
            self.publish_report();
            let due = self.next_alarm();
            if timer.deadline() != due {
                timer.as_mut().reset(due);
            }
            if timer.as_mut().poll(cx).is_ready() {
                cx.waker().wake_by_ref();
            }
            Poll::Pending
        })
        .await
    }

    fn poll_wishes(&mut self, cx: &mut Context<'_>) {
        while let Poll::Ready(Some(Wish { span, reply })) = self.wishes.poll_recv(cx) {
            let result = self.board.choose_hold(span, Instant::now());
            self.publish_report();
            let _ = reply.send(result);
        }
    }

    /// The links go first, so that a review sees what they have just found.
    fn poll_steady(&mut self, cx: &mut Context<'_>) {
        loop {
            let woke_at = self.shared.woke_at();
            if replace(&mut self.woke_at, woke_at) != woke_at {
                self.tell(Event::Woke);
                // The roster has aged meanwhile.
                self.renew_guards(&self.board.ask(Control::guard_ids));
            } else if !poll_for_an_end(&mut self.steady_links, cx) {
                let now = Instant::now();
                if self.board.ask(|control| control.review_due(now)) > now {
                    return;
                }
            }
            if self.roster_seen != self.roster_now() {
                self.renew_guards(&self.board.ask(Control::guard_ids));
            }
            self.tell(Event::Review);
        }
    }

    fn poll_scouts_booking(&mut self, cx: &mut Context<'_>) {
        if let Some(Poll::Ready(is_free)) = self.booking_scouts.as_mut().map(|it| it.poll_unpin(cx))
        {
            self.booking_scouts = None;
            if is_free {
                self.tell(Event::ScoutingBooked);
            }
        }
    }

    /// The timetable goes first, so that a link whose step is over sends no more.
    fn poll_visit(&mut self, cx: &mut Context<'_>) {
        if self.board.ask(Control::visit_due).is_some_and(|at| at <= Instant::now()) {
            self.tell(Event::VisitAlarm);
        }
        loop {
            if let Some(Poll::Ready(booking)) = self.asking.as_mut().map(|it| it.poll_unpin(cx)) {
                self.asking = None;
                self.booking = booking;
                self.tell(Event::Booked(self.booking.is_some()));
            }
            poll_for_an_end(&mut self.visit_links, cx);
            if !self.carry_out_actions() {
                return;
            }
        }
    }

    fn next_alarm(&self) -> Instant {
        self.board.ask(|control| {
            let review = control.review_due(Instant::now());
            control.visit_due().map_or(review, |visit| visit.min(review))
        })
    }

    fn tell(&mut self, event: Event) {
        self.board.tell(event, Instant::now());
        self.carry_out_actions();
    }

    /// Says whether there were any.
    fn carry_out_actions(&mut self) -> bool {
        let actions = self.board.take_for_driver();
        for action in &actions {
            match *action {
                Action::Dial(dial) => self.dial(dial),
                Action::Connect(guard) => self.early.begin(&self.shared.host, guard),
                Action::HangUp(LinkId::Visit(_)) => self.visit_links.clear(),
                Action::HangUp(link) => {
                    let handles = self.handles.extract_if(.., |(other, _)| *other == link);
                    handles.for_each(|(_, handle)| handle.abort());
                }
                Action::HangUpSteady => self.steady_links.clear(),
                Action::Book(date) => {
                    self.asking = Some(self.shared.host.platform().book_visit(date));
                }
                Action::BookScouting => {
                    let day = self.shared.host.unix_time().as_secs() / SCOUT_EVERY.as_secs();
                    self.booking_scouts = Some((self.shared.book_scouting)(day));
                }
                Action::Unbook => {
                    self.publish_report();
                    self.booking = None;
                    self.board.drop_handover();
                }
                // The switchboard has carried these out.
                Action::Wake(_) | Action::Ping(_) | Action::HoldFetches(_) => {}
            }
        }
        !actions.is_empty()
    }

    fn dial(&mut self, dial: Dial) {
        let early = dial.visit.and_then(|_| self.early.take(&dial.guard));
        let connecting = early.unwrap_or_else(|| connect(&self.shared.host, dial.guard));
        let link = keep(self.shared.clone(), self.board.clone(), dial, connecting);
        match dial.link {
            LinkId::Visit(_) => self.visit_links.push(link.boxed()),
            LinkId::Steady(_) | LinkId::Scout(_) => {
                let (link, handle) = abortable(link);
                self.steady_links.push(link.map(drop).boxed());
                self.handles.push((dial.link, handle));
            }
        }
    }

    /// New signatures on the same servers change no generation, but make the roster fresh.
    fn roster_now(&self) -> (u64, Duration) {
        (self.shared.directory.generation(), self.shared.directory.signed_at())
    }

    /// Makes the list of guards from `old` and the present roster.
    fn renew_guards(&mut self, old: &[ServerId]) {
        let Shared { secret, lane, bridged, by_web, directory, .. } = &*self.shared;
        self.roster_seen = self.roster_now();
        let roster = directory.current();
        let can_reach = |id: &_| !by_web || directory.web_address(id).is_some();
        let guards = if bridged.is_empty() {
            paths::renewed_among(old, secret, &roster, *lane, can_reach)
        } else {
            // The reader chose these, so a blocker can steer it to no other (R9).
            paths::guards_among(secret, &roster, *lane, bridged.len(), |id| bridged.contains(id))
        };
        let others =
            paths::runners_up(&guards, secret, &roster, |id| bridged.is_empty() && can_reach(id));
        let age = self.shared.host.unix_time().saturating_sub(directory.signed_at());
        self.tell(Event::Roster { guards, others, age, grace: directory.network().grace });
        *self.shared.guards.lock() = self.board.ask(Control::guard_ids);
    }

    /// Only a change takes the lock that readers take, so they can hardly ever hold up a tick.
    fn publish_report(&mut self) {
        let report = self.board.ask(|control| control.report(Instant::now()));
        if replace(&mut self.report, report) != report {
            *self.shared.report.lock() = report;
        }
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.tell(Event::Stop);
        self.publish_report();
    }
}

/// Polls `links`, and says whether one has ended.
fn poll_for_an_end(links: &mut Links, cx: &mut Context<'_>) -> bool {
    matches!(links.poll_next_unpin(cx), Poll::Ready(Some(())))
}

/// One link's whole life.
async fn keep(shared: Arc<Shared>, board: Switchboard, dial: Dial, connecting: Connecting) {
    let port = board.port(dial.link);
    let Err(error) = dial_and_run(shared, &board, port, dial, connecting).await;
    let loss = match error {
        LinkError::Refused => Loss::Full,
        LinkError::Io(error) if error.kind() == Unsupported => Loss::OtherVersion,
        // Nothing listens there, TLS found another key, or it is no guard.
        LinkError::Io(error) if matches!(error.kind(), ConnectionRefused | InvalidData) => {
            Loss::Gone
        }
        _ => Loss::Other,
    };
    board.tell(Event::Link(dial.link, LinkEvent::Ended(loss)), Instant::now());
}

async fn dial_and_run(
    shared: Arc<Shared>,
    board: &Switchboard,
    port: Port,
    dial: Dial,
    connecting: Connecting,
) -> Result<std::convert::Infallible, LinkError> {
    let enter = async {
        let mut stream = connecting.await?;
        let asked_at = Instant::now();
        port.tell(LinkEvent::Connected, asked_at);
        let grant = match dial.visit {
            None => entry::enter(&shared.host, &mut *stream, dial.lane).await.map(|()| None)?,
            Some(request) => {
                let age = board.ask(|control| control.visit_age(asked_at));
                let words = entry::Request {
                    age: age.div_duration_f32(MARK) as u8,
                    wants_brief: request.wants_brief,
                    ushers: first_ushers(&shared, &port, &dial.guard, request.ushers),
                };
                let welcome = entry::visit(&mut *stream, dial.lane, &words);
                Some((welcome.await?, words.age, request.ushers))
            }
        };
        Ok::<_, LinkError>((stream, grant, asked_at.elapsed()))
    };
    let (mut stream, grant, round_trip) =
        timeout(dial.patience, enter).await.map_err(io::Error::from)??;
    let now = Instant::now();
    stream.hold_batches(0);
    Err(match grant {
        None if matches!(dial.link, LinkId::Scout(_)) => {
            Link::scout(shared, port, dial.guard, dial.lane, now).run(stream).await
        }
        None => {
            port.tell(LinkEvent::Admitted, now);
            Link::steady(shared, port, dial.guard, dial.lane, round_trip, now).run(stream).await
        }
        Some((welcome, age, ushers)) => {
            port.tell(LinkEvent::Granted { welcome, round_trip }, now);
            stream.expect_rate(welcome.lane.link_rate(Direction::Down));
            let schedule = Schedule::of_visit(welcome.lane, welcome.is_brief, now).at_age(age);
            Link::visit(shared, port, dial.guard, schedule, ushers, round_trip, now)
                .run(stream)
                .await
        }
    })
}
