create table skald_calls (key text primary key, request text, status int, answer text, at timestamptz default now());
create table points (buyer text primary key, balance int not null);
