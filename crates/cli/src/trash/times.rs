//! Durations and moments, as people type them.

use std::time::{Duration, SystemTime};

const LONGEST: Duration = Duration::from_secs(100 * 365 * 24 * 60 * 60);

pub fn parse_seconds(text: &str) -> Result<u32, String> {
    // Whether it were taken for minutes or for months, a wrong guess would silently lose files.
    if text.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "M") {
        return Err("write m for minutes, or a number of days, such as 30d".to_owned());
    }
    match humantime::parse_duration(text.trim().to_lowercase().as_str()) {
        Ok(time) if time > LONGEST => Err("give at most 99 years".to_owned()),
        Ok(time) => Ok(time.as_secs() as u32 + u32::from(time.subsec_nanos() > 0)),
        Err(_) if text.trim() == "0" => Ok(0),
        Err(_) => Err("write a number and its unit, such as 30s, 10m, 12h or 7d".to_owned()),
    }
}

pub fn parse_keep(text: &str) -> Result<u32, String> {
    match parse_seconds(text)? {
        0 => {
            Err("that would keep nothing; give a time such as 7d, or use `allmend trash disable`".to_owned())
        }
        seconds => Ok(seconds),
    }
}

pub fn parse_moment(text: &str) -> Result<SystemTime, String> {
    let ago =
        |seconds: u32| (SystemTime::now() - Duration::from_secs(seconds.into())).max(SystemTime::UNIX_EPOCH);
    // Without its Z, a time would be taken for UTC by us, and for local by the user.
    humantime::parse_rfc3339(text.trim())
        .or_else(|_| parse_seconds(text.trim_end_matches("ago")).map(ago))
        .map_err(|_| {
            "write how long ago, such as 30m or 2d, or a time in UTC, such as 2027-01-08T14:30:00Z".to_owned()
        })
}

pub fn show(time: Duration) -> String {
    const DAY: u64 = 24 * 60 * 60;
    match time.as_secs() {
        seconds @ DAY.. if seconds.is_multiple_of(DAY) => format!("{}d", seconds / DAY),
        _ => humantime::format_duration(time).to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_duration_needs_its_unit_unless_it_is_zero() {
        let parsed =
            ["0", "0s", "10m", " 7D", "1h 30m", "2 weeks", "1ms"].map(|text| parse_seconds(text).unwrap());
        assert_eq!(parsed, [0, 0, 600, 604_800, 5400, 1_209_600, 1]);
        for wrong in ["7", "", "-1d", "soon", "7x", "1M", "200y"] {
            assert!(parse_seconds(wrong).is_err(), "{wrong}");
        }
        assert!(parse_keep("0").is_err());
    }
}
