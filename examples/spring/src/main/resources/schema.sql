create table if not exists invoices (
  call_key varchar(100) primary key,
  customer varchar(512) not null,
  cents bigint not null,
  cancelled boolean not null default false
);
