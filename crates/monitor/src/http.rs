//! As much of HTTP as a scrape needs: one `GET /metrics` for each connection.
//!
//! It shares the node's thread, so a client gets little time and memory, and few are served at once.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::net::{Listener, Stream};
use allmend_env::{Lobby, pause_for, yield_now};
use futures::future::LocalBoxFuture;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const CLIENTS_MAX: usize = 16;
const REQUEST_BYTES_MAX: usize = 8 << 10;
const PATIENCE: Duration = Duration::from_secs(5);

/// Makes the page, unless the node has gone.
type Page = Rc<dyn Fn() -> LocalBoxFuture<'static, Option<String>>>;

pub(crate) async fn serve(listener: Listener, page: Page) {
    let mut lobby = Lobby::new(CLIENTS_MAX);
    loop {
        let (stream, _) = listener.accept().await;
        let page = page.clone();
        lobby.admit(async move { pause_for(PATIENCE, answer(stream, &page)).await });
        // A client that has asked already is not to be turned out by those queued behind it.
        yield_now().await;
    }
}

async fn answer(mut stream: Stream, page: &Page) -> io::Result<()> {
    let mut request = Vec::with_capacity(REQUEST_BYTES_MAX);
    while !request.ends_with(b"\r\n\r\n") {
        if request.len() >= REQUEST_BYTES_MAX || stream.read_buf(&mut request).await? == 0 {
            return Ok(());
        }
    }
    let mut words = request.split(|byte| b" ?".contains(byte));
    let (status, body) = match (words.next(), words.next()) {
        (Some(b"GET"), Some(b"/metrics")) => match page().await {
            Some(page) => ("200 OK", page),
            None => ("503 Service Unavailable", "The volume is not mounted.\n".to_owned()),
        },
        _ => ("404 Not Found", "Try GET /metrics.\n".to_owned()),
    };
    let response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: {}\r\n\
         Connection: close\r\n\r\n{body}",
        body.len()
    );
    stream.write_all(response.as_bytes()).await
}
