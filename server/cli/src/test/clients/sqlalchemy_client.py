"""Usage: sqlalchemy_client.py URL DRIVER. Prints the result of each step, which ClientDriversTest compares."""

import sys

import pandas
import sqlalchemy

url = sys.argv[1].replace("postgresql:", f"postgresql+{sys.argv[2]}:")

print("query", pandas.read_sql("SELECT trade_id FROM prices WHERE trade_id < 3 ORDER BY 1", url).trade_id.tolist())
print("table", pandas.read_sql("symbols", url).columns[0])

engine = sqlalchemy.create_engine(url)
inspector = sqlalchemy.inspect(engine)
print("tables", sorted(inspector.get_table_names()))
print("key", inspector.get_pk_constraint("symbols")["constrained_columns"])

prices = sqlalchemy.Table("prices", sqlalchemy.MetaData(), autoload_with=engine)
print("type", prices.c.price.type)
with engine.begin() as connection, connection.begin_nested():
    print("selected", [row.trade_id for row in connection.execute(prices.select().where(prices.c.trade_id == 7))])
